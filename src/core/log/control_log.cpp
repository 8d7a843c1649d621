#include "core/log/control_log.h"

#include <stdexcept>
#include <utility>

namespace lanternhall {

using namespace control;

namespace {

constexpr Duration kOverslept = 5s;

// The roles look at every member, and every member writes to the host. So in a large call they run
// at a fixed pace, and not after each message.
Time next_turn(Time after) {
  constexpr Duration kTurn = 15ms;
  return after + kTurn - after.time_since_epoch() % kTurn;
}

}  // namespace

ControlLog::ControlLog(Context& context, Transport& transport, const StoredState& stored)
    : replica_(context, transport, stored),
      follower_(replica_, fetcher_, transfers_),
      joiner_(replica_, guests_) {
  replica_.keeper.wall_clock = [this] { return replica_.wall_clock(); };
  if (!failure().empty()) return;
  if (stored.snapshot.covers > 0 && !restore(stored.snapshot)) {
    Ledger::has_later_rules(stored.snapshot, transport)
        ? replica_.store.note_later_rules()
        : replica_.store.note_damage("its snapshot cannot be read");
    return;
  }
  replica_.keeper.objects = [this](const Seat& candidate, uint32_t supporters) {
    if (guests().shuns(replica_.id()) || is_being_kicked()) return false;
    if (leader()) return leader()->objects_to(candidate, supporters);
    return replica_.store.is_kept() || keeper_election_.is_about_to_win();
  };
  alarm_.no_later_than(context.now);
  publish();
}

void ControlLog::start() {
  role_.become(Role::Following{});
  LogStore& store = replica_.store;

  const PeerConfig& config = replica_.context.config;
  if (!config.creates_call || store.last() > 0) return;
  store.set_vote(store.term() + 1, replica_.id());
  // This entry binds the folder to the call, so that a later run creates it if this one cannot.
  Entry first{.kind = EntryKind::kCouncil,
              .seating = {.council = with({}, kKeepersSeat), .policy = config.council}};
  if (config.deed != DeedId::kNone) {
    first.rules = rules_of(Release{});  // earlier rules' snapshots have no room for it
    first.deed = {config.owner.value_or(replica_.transport.self().key), replica_.id()};
    first.call = record_of(config);
  }
  store.append(store.term(), encode(first));
  store.hurry();
}

template <class... Bodies>
bool ControlLog::receive_any(const Contact& from, Reader& in) {
  const auto type = in.fixed<MessageType>();
  return ((type == Bodies::kType && (receive<Bodies>(from, in), true)) || ...);
}

void ControlLog::on_message(const Contact& from, Reader& body) {
  if (role_.is_starting()) settle();
  if (stopped()) return;
  if (keeper_election_.suspects(from.id)) return settle();
  if (!receive_any<Distances, Append, AppendReply, Suspicion, Ballot, Vote, Knock, Directions,
                   TurnedAway, Submit, Fetch, News, SnapshotPart, Errand, Unmuted, SignedOrders,
                   OrdersHeld, SignedLine, Witness, Deferral, Canvass, Holdings, Salvage, Closing,
                   LinesHeld>(from, body))
    body.fail();
}

template <class Body>
void ControlLog::receive(const Contact& from, Reader& in) {
  const auto body = read_as<Body>(in);
  const HistoryId history = in.varint();
  if (in.ok() && !heeds(history, Body::kType)) return;
  if (!in.ok() || !handle(from, body)) in.fail();
  if (leader() && replica_.transport.is_large_call() && !replica_.has_seat(from.id))
    return alarm_.no_later_than(next_turn(replica_.now()));
  settle();
}

// Whether to act on a message from the given history. Votes count only within one history, and
// entries are never taken from an earlier one.
bool ControlLog::heeds(HistoryId history, MessageType type) {
  using enum MessageType;
  LogStore& store = replica_.store;
  if (store.last() == 0) store.follow_history(history);
  if (start_of(history) == start_of(store.history())) return true;
  if (type != kAppend && type != kNews)
    return type != kSuspicion && type != kBallot && type != kVote;
  // A folder does not record how much of its log the members have acknowledged. So this peer first
  // reads the keeper's log, to see whether the later history has all of it.
  const bool may_hold_more = !store.is_kept() && !replica_.attendance.has_joined();
  if (history < store.history() || may_hold_more) return false;
  store.follow_history(history);
  return true;
}

bool ControlLog::handle(const Contact& from, const Append& append) {
  if (!well_formed(append.entries, append.previous.term, append.term)) return false;
  // A host of another term compares the two logs only when it admits this run, so its entries must
  // wait until then.
  if (const auto end = keeper_election_.forks().unchecked_end();
      end && append.incarnation == 0 && end->tag != tag_of(append.term, from.boot)) {
    return handle(from, Directions{append.term, from.id});
  }
  adopt_term(append.term);
  if (append.term < replica_.store.term()) {
    follower_.rebuff(from.id);
    return true;
  }
  if (leader()) return false;
  election_.on_leader_heard();
  follower_.on_append({from.id, from.boot}, append);
  const Duration age = append.majority_age + from.round_trip + from.lateness;
  if (append.begun) replica_.freshness.on_host_word(append.commit, replica_.now() - age);
  if (follower_.take_divergence()) {
    if (!keeper_election_.forks().appeal(Verdict::kForked)) stop(Verdict::kForked);
  } else if (append.take_over && append.previous == replica_.store.end() &&
             replica_.attendance.fitness() < Fitness::kLeaving) {
    replica_.store.is_kept() ? keeper_election_.stand_now() : election_.stand(append.term + 1);
  }
  return true;
}

bool ControlLog::handle(const Contact& from, const AppendReply& reply) {
  adopt_term(reply.term);
  event_push_.note_commit(from.id, reply.commit);
  if (leader() && reply.term == leader()->term()) leader()->on_reply(from, reply);
  return true;
}

void ControlLog::on_restart(MemberId member) {
  if (leader()) leader()->on_restart(member);
  outbox_.unsaved_lines().on_restart(member);
  if (member == replica_.leader.id()) replica_.leader.suspect_after({});
  alarm_.no_later_than(replica_.now());
}

void ControlLog::on_write_done(WriteId write, bool durable) {
  replica_.store.on_write_done(write, durable);
  if (!stopped() && !leader()) follower_.on_write_done();
  settle();
}

void ControlLog::on_timer() { settle(); }

// Why the request is refused at once, or empty.
std::string_view ControlLog::objection_to(const Request& request) const {
  if (stopped() || replica_.attendance.is_leaving()) return "this peer is no longer in the call";
  if (replica_.context.config.relay_only) return explain(Verdict::kOnlyRelays);
  if (request.kind == RequestKind::kReopen) return {};
  // A peer that is cut off cannot tell which meeting the request is meant for. One that has just
  // woken has had no chance to hear anybody, so its request waits, and is refused if its meeting
  // turns out to have ended.
  if (replica_.isolation.is_isolated() && replica_.attendance.has_attended() &&
      replica_.now() - kHostIsGoneAfter >= replica_.isolation.woke_at())
    return "you have been out of touch with the meeting for 30 seconds, so try again once you are "
           "back";
  // A member that lacks a deleted line can get past it only by reading from the keeper.
  if (request.kind == RequestKind::kDeleteChat && council_policy() != CouncilPolicy::kServers)
    return "chat can be deleted only after joining a call with `--council servers`";
  return outbox_.objection_to(request);
}

void ControlLog::submit(Request request) {
  // Lowering one's own hand needs no moderator.
  if (request.kind == RequestKind::kLowerHand && request.target == replica_.context.config.name)
    request.target.clear();
  // A malformed request can be refused outright, since no earlier run's try of it can have taken
  // effect either.
  if (const std::string fault = fault_in(request);
      !fault.empty() && request.kind != RequestKind::kReopen)
    return outbox_.answers().refuse(request.id, fault);
  const uint64_t serial = outbox_.answers().open(request);
  if (outbox_.answers().answer_if_retry(request.id)) return;
  if (const std::string_view why = objection_to(request); !why.empty())
    return outbox_.answers().refuse(request.id, why);
  if (request.kind == RequestKind::kVote) {
    const Result<std::string> ballot = ballot_for(request, replica_);
    if (!ballot) return outbox_.answers().refuse(request.id, ballot.why());
    request.text = *ballot;
  }
  request.kind == RequestKind::kReopen ? reopen(request) : outbox_.submit(request, serial);
  settle();
}

void ControlLog::hold_requests(bool holds) {
  outbox_.answers().hold(holds);
  alarm_.no_later_than(replica_.now());
}

bool ControlLog::is_voter() const { return replica_.store.council().contains(replica_.seat()); }

std::optional<CouncilPolicy> ControlLog::council_policy() const {
  const PeerConfig& config = replica_.context.config;
  if (replica_.store.last() == 0)
    return config.creates_call ? std::optional(config.council) : std::nullopt;
  const Seating& seating = caught_up_ ? replica_.ledger().seating() : replica_.store.seating();
  return seating.is_kept() ? seating.policy : CouncilPolicy::kMembers;
}

void ControlLog::note_term(Term term) {
  joiner_.note_term(term);
  alarm_.no_later_than(replica_.now());
}

void ControlLog::stop(Verdict cause, bool saw_departure) {
  if (stopped()) return;
  const bool has_left = cause == Verdict::kLeft || cause == Verdict::kMeetingOver;
  // If the ledger says that this run has left although it never asked to, it was kicked and has
  // been unbanned since.
  if (has_left && !replica_.attendance.is_leaving() && caught_up_) cause = Verdict::kKicked;
  const JoinStatus status = cause == Verdict::kKicked ? JoinStatus::kKicked
                            : has_left                ? JoinStatus::kLeft
                                                      : JoinStatus::kRefused;
  const std::string_view why = explain(cause);
  role_.become(Role::Stopped{status});
  replica_.revision.raise();
  // The next meeting may go on from this folder, and must have all that was applied here.
  replica_.flush_store();
  replica_.keeper.close();
  for (const RequestId request : reopen_requests_)
    replica_.context.driver.notify(Refused{request, std::string(why), true});
  outbox_.close(why, saw_departure);
  if (status == JoinStatus::kRefused)
    replica_.context.driver.notify(JoinRefused{std::string(why), cause == Verdict::kForked});
  alarm_.clear();
  publish();
}

void ControlLog::settle() {
  run_roles();
  if (const Time due = alarm_.due();
      leader() && due != kNever && replica_.transport.is_large_call()) {
    alarm_.clear();
    alarm_.no_later_than(next_turn(std::max(due, replica_.now())));
  }
  role_.check();
  publish();
  if (is_current() && !stopped()) outbox_.waiting_orders().report(view_.silenced_ahead);
}

void ControlLog::review_isolation() {
  using enum Isolation::Finding;
  const bool had_company = replica_.isolation.has_kept_company();
  const Isolation::Finding finding = replica_.isolation.review();
  if (finding == kNothing || stopped()) return;
  if (finding == kSlept || (finding == kBegan && replica_.attendance.has_attended()))
    replica_.context.driver.notify(MicrophoneMuted{});
  const bool has_led = leader() != nullptr;
  if (has_led) step_down();
  // After a break, what the keeper last said is out of date, so the connection is closed. But a
  // peer that was only busy with a long read keeps it.
  const keeper::Client* client = replica_.keeper.client();
  const bool was_away = finding == kSlept || (client && !client->in_touch());
  if (has_led || (had_company && was_away)) replica_.keeper.close();
  on_left_over();
}

void ControlLog::run_roles() {
  if (role_.is_starting()) start();
  if (alarm_.due() < replica_.now() - kOverslept) {
    joiner_.on_woken();
    replica_.freshness.on_woken();
    keeper_election_.on_woken();
    boundary_.on_woken();
  }
  alarm_.clear();
  // This must come before any heartbeat or ballot, which would make the keeper believe that the
  // last meeting is still going on.
  review_isolation();
  poll_departure();
  Alarm unused;
  replica_.keeper.poll(unused);
  if (replica_.keeper.has_read_later_rules()) return stop(Verdict::kOutdated);
  if (leader()) leader()->replication().advance_commit();
  apply_committed();
  if (stopped()) return;
  poll_roles();
  if (!stopped()) replica_.freshness.review(replica_.isolation.has_kept_company(), alarm_);
  if (!stopped()) deliver();
  if (stopped()) return;
  if (const auto read = replica_.older_entries.next_read()) fetch_server_.read_for_self(*read);
  replica_.keeper.poll(alarm_);
  replica_.poll_store(alarm_);
  if (is_current()) outbox_.waiting_orders().review();
  answer_reopening();
  reporter_.report_changes(caught_up_, shows_roster());
  const bool prepared = transfer_prepared();
  if (std::exchange(was_prepared_, prepared) != prepared) replica_.revision.raise();
}

void ControlLog::poll_roles() {
  if (leader()) follow_keeper();
  if (!leader()) follow_keepers_door();
  if (!stopped() && leaves_hosting_to_others()) {
    keeper_election_.give_up_reading();
  } else if (!stopped() && !leader()) {
    poll_elections();
  }
  if (stopped()) return;
  joiner_.join_only_after(keeper_election_.forks().unchecked_end());
  guests_.doubt_hearsay(keeper_election_.holds_out());
  if (!leader()) {
    joiner_.poll(alarm_);
    reentry_.poll(alarm_);
    follower_.poll(alarm_);
    distances_.poll(alarm_);
  }
  if (caught_up_) reentry_.tell_neighbours(alarm_);
  write_owed_transfer();
  outbox_.poll(is_current(), alarm_);
  if (is_current()) {
    guests_.shun(outbox_.waiting_orders().shunned());
    keeper_election_.shun(outbox_.waiting_orders().shunned());
  }
  if (leader()) outbox_.store_carried_orders(alarm_);
  farewells_.poll(leader());
  if (leader()) knock_at_own_door();
  if (leader()) {
    if (is_signing_off()) leader()->hand_over_now();
    if (!leader()->poll(alarm_) || replica_.transport.budget().deaf) {
      step_down();
      alarm_.no_later_than(replica_.now());
    }
  }
}

void ControlLog::poll_elections() {
  boundary_.review();
  if (std::optional<Mandate> mandate =
          election_.poll(alarm_, keeper_election_.members().lets_folders_vote())) {
    keeper_election_.on_elected_by_members();
    return lead(*mandate);
  }
  keeper_election_.members().want_vote_for(election_.wants_keeper_for());
  if (fetcher_.stuck() && replica_.attendance.has_attended())
    keeper_election_.catch_up(fetcher_.has_asked_everyone());
  if (replica_.freshness.is_in_doubt() && replica_.freshness.is_behind_keeper() &&
      !replica_.leader.is_heard())
    keeper_election_.catch_up();
  const KeeperElection::Outcome outcome = keeper_election_.poll(alarm_);
  if (const auto* vote = std::get_if<KeepersVote>(&outcome))
    election_.on_keepers_vote(vote->term, vote->as_of);
  if (const auto* mandate = std::get_if<Mandate>(&outcome)) lead(*mandate);
  if (const auto* verdict = std::get_if<Verdict>(&outcome)) stop(*verdict);
}

}  // namespace lanternhall
