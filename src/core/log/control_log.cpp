#include "core/log/control_log.h"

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
    : replica_(context, transport, stored) {
  replica_.keeper.wall_clock = [this] { return replica_.wall_clock(); };
  if (!failure().empty()) return;
  if (stored.snapshot.covers > 0 && !applier_.restore(stored.snapshot)) {
    Ledger::has_later_rules(stored.snapshot, transport)
        ? replica_.store.note_later_rules()
        : replica_.store.note_damage("its snapshot cannot be read");
    return;
  }
  replica_.keeper.objects = [this](const RunId& candidate, uint32_t supporters) {
    return leadership_.objects_to(candidate, supporters);
  };
  alarm_.no_later_than(context.now);
  view_.publish();
}

void ControlLog::on_message(const Contact& from, Reader& body) {
  if (role_.is_starting()) settle();
  if (role_.is_stopped()) return;
  if (keeper_election_.suspects(from.id)) return settle();
  const Incoming in{from, body.fixed<MessageType>(), body};
  const bool is_known =
      route<Append, AppendReply, Suspicion, Ballot, Vote, Distances>(in, leadership_) ||
      route<News, Fetch, SnapshotPart, Canvass, Holdings, Salvage>(in, exchange_) ||
      route<Knock, Testimony, Directions, TurnedAway>(in, knocks_) ||
      route<Submit, Deferral, Errand, SignedOrders, OrdersHeld, SignedLine, LinesHeld>(in,
                                                                                       requests_) ||
      route<Unmuted>(in, applier_) || route<Closing>(in, exit_);
  if (!is_known) body.fail();
}

template <class... Bodies>
bool ControlLog::route(const Incoming& in, auto& part) {
  return ((in.type == Bodies::kType && (receive<Bodies>(in.from, in.body, part), true)) || ...);
}

template <class Body>
void ControlLog::receive(const Contact& from, Reader& in, auto& part) {
  auto body = read_as<Body>(in);
  const HistoryId history = in.varint();
  Decoder decoder{in};
  if constexpr (requires { Body::after_history(body, decoder); })
    Body::after_history(body, decoder);
  if (in.ok() && !heeds(history, Body::kType)) return;
  if (!in.ok() || !part.handle(from, body)) in.fail();
  if (role_.leader() && replica_.transport.is_large_call() && !replica_.has_seat(from.id))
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

void ControlLog::on_other_run(const Contact& from, Reader& body) {
  if (role_.is_stopped() || body.fixed<MessageType>() != MessageType::kKnock)
    return tell_if_replaced(from);
  const auto knock = read_as<Knock>(body);
  if (!body.ok()) return;
  knocks_.on_knock_of_other_run(from, knock);
  settle();
}

void ControlLog::tell_if_replaced(const Contact& run) {
  if (!role_.is_stopped()) joiner_.tell_if_replaced(run);
}

void ControlLog::on_restart(MemberId member) {
  if (role_.leader()) role_.leader()->on_restart(member);
  outbox_.unsaved_lines().on_restart(member);
  if (member == replica_.leader.id()) replica_.leader.suspect_after({});
  alarm_.no_later_than(replica_.now());
}

void ControlLog::on_keeper_datagram(const Address& from, ByteView datagram) {
  if (role_.is_stopped()) return;
  replica_.keeper.on_datagram(from, datagram);
  settle();
}

void ControlLog::on_keeper_reconnected(const Address& server) {
  if (role_.is_stopped() || !replica_.keeper.client()) return;
  replica_.keeper.client()->on_reconnected(server);
  settle();
}

void ControlLog::on_write_done(WriteId write, bool durable) {
  replica_.store.on_write_done(write, durable);
  if (!role_.is_stopped() && !role_.leader()) follower_.on_write_done();
  settle();
}

void ControlLog::on_read_done(Records records) {
  exchange_.on_read_done(std::move(records));
  settle();
}

void ControlLog::submit(Request request) {
  if (requests_.submit(std::move(request))) settle();
}

void ControlLog::hold_requests(bool holds) {
  outbox_.answers().hold(holds);
  alarm_.no_later_than(replica_.now());
}

void ControlLog::leave() {
  if (exit_.leave()) settle();
}

void ControlLog::announce_closing() {
  if (exit_.announce_closing()) settle();
}

bool ControlLog::is_voter() const { return replica_.store.council().contains(replica_.run()); }

bool ControlLog::shuts_out(MemberId member) const {
  return replica_.caught_up() && (guests_.is_unknown(member) || guests_.is_on_trial(member) ||
                                  outbox_.waiting_orders().is_uninformed(member) ||
                                  meeting_end_.comes_after_own_meeting(member));
}

void ControlLog::settle() {
  run_roles();
  if (const Time due = alarm_.due();
      role_.leader() && due != kNever && replica_.transport.is_large_call()) {
    alarm_.clear();
    alarm_.no_later_than(next_turn(std::max(due, replica_.now())));
  }
  role_.check();
  view_.publish();
  if (replica_.attendance.is_current() && !role_.is_stopped())
    outbox_.waiting_orders().report(view().silenced_ahead);
}

void ControlLog::run_roles() {
  if (role_.is_starting()) leadership_.start();
  if (alarm_.due() < replica_.now() - kOverslept) {
    joiner_.on_woken();
    replica_.freshness.on_woken();
    keeper_election_.on_woken();
    boundary_.on_woken();
  }
  alarm_.clear();
  // This must come before any heartbeat or ballot, which would make the keeper believe that the
  // last meeting is still going on.
  meeting_end_.review_isolation();
  exit_.poll();
  Alarm unused;
  replica_.keeper.poll(unused);
  if (replica_.keeper.has_read_later_rules()) return exit_.stop(Verdict::kOutdated);
  if (role_.leader()) role_.leader()->replication().advance_commit();
  applier_.apply_committed();
  if (role_.is_stopped()) return;
  poll_roles();
  if (!role_.is_stopped()) replica_.freshness.review(replica_.isolation.has_kept_company(), alarm_);
  if (!role_.is_stopped()) exchange_.poll();
  if (role_.is_stopped()) return;
  exchange_.read_older_entries();
  replica_.keeper.poll(alarm_);
  replica_.poll_store(alarm_);
  if (replica_.attendance.is_current()) outbox_.waiting_orders().review();
  reopen_requests_.poll();
  reporter_.report_changes(role_.shows_roster());
  tree_commands_.review_preparation();
}

void ControlLog::poll_roles() {
  if (role_.leader()) leadership_.follow_keeper();
  if (!role_.leader()) doorstep_.follow_keepers_door();
  leadership_.poll_elections();
  if (role_.is_stopped()) return;
  joiner_.join_only_after(keeper_election_.forks().needed_at_host());
  guests_.doubt_hearsay(keeper_election_.holds_out());
  if (!role_.leader()) {
    joiner_.poll(alarm_);
    reentry_.poll(alarm_);
    meeting_end_.follow_ledger();
    follower_.poll(alarm_);
    distances_.poll(alarm_);
  }
  if (replica_.caught_up()) reentry_.tell_neighbours(alarm_);
  tree_commands_.write_owed_transfer();
  outbox_.poll(replica_.attendance.is_current(), alarm_);
  if (replica_.attendance.is_current()) {
    guests_.shun(outbox_.waiting_orders().shunned());
    keeper_election_.shun(outbox_.waiting_orders().shunned());
  }
  if (role_.leader()) outbox_.store_carried_orders(alarm_);
  exit_.farewells().poll(outbox_.holds_up_goodbyes() ? nullptr : role_.leader());
  if (role_.leader()) knocks_.knock_at_own_door();
  if (role_.leader()) leadership_.poll_leader();
}

}  // namespace lanternhall
