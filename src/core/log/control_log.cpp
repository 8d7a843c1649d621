#include "core/log/control_log.h"

#include <utility>

namespace lanternhall {

using namespace control;

namespace {

constexpr Duration kLeaveWithin = 2500ms;
constexpr Duration kOverslept = 5s;

}  // namespace

ControlLog::ControlLog(Context& context, Transport& transport, const StoredState& stored)
    : replica_(context, transport, stored),
      follower_(replica_),
      histories_(replica_),
      election_(replica_, histories_),
      joiner_(replica_),
      outbox_(replica_) {
  alarm_.no_later_than(context.now);
}

void ControlLog::start() {
  started_ = true;
  Store& store = replica_.store;

  if (replica_.context.config.creates_call && store.last() == 0) {
    store.set_vote(store.term() + 1, replica_.id());
    Mandate mandate;
    mandate.council.push_back(replica_.seat());
    lead(std::move(mandate));
  }
}

void ControlLog::on_message(const Contact& from, Reader& body) {
  if (!started_) settle();
  if (stopped()) return;
  switch (body.fixed<MessageType>()) {
    case MessageType::kDistances:
      return receive<Distances>(from, body);
    case MessageType::kAncestry:
      return receive<Ancestry>(from, body);
    case MessageType::kAppend:
      return receive<Append>(from, body);
    case MessageType::kAppendReply:
      return receive<AppendReply>(from, body);
    case MessageType::kSuspicion:
      return receive<Suspicion>(from, body);
    case MessageType::kBallot:
      return receive<Ballot>(from, body);
    case MessageType::kVote:
      return receive<Vote>(from, body);
    case MessageType::kKnock:
      return receive<Knock>(from, body);
    case MessageType::kDirections:
      return receive<Directions>(from, body);
    case MessageType::kTurnedAway:
      return receive<TurnedAway>(from, body);
    case MessageType::kSubmit:
      return receive<Submit>(from, body);
    case MessageType::kFetch:
      return receive<Fetch>(from, body);
    case MessageType::kFetched:
      return receive<Fetched>(from, body);
  }
  body.fail();
}

template <class Body>
void ControlLog::receive(const Contact& from, Reader& in) {
  const auto body = read_as<Body>(in);
  const HistoryId history = in.varint();
  if (in.ok() && history != replica_.store.lineage().id() && !std::is_same_v<Body, Ancestry>) {
    return histories_.on_stranger(from.id);
  }
  if (!in.ok() || !handle(from, body)) in.fail();
  settle();
}

bool ControlLog::handle(const Contact& from, const Append& append) {
  if (!well_formed(append)) return false;
  adopt_term(append.term);
  if (append.term < replica_.store.term()) {
    follower_.rebuff(from.id);
    return true;
  }
  if (leader_) return false;
  election_.on_leader_heard();
  follower_.on_append({from.id, from.boot}, append);
  if (follower_.diverged()) {
    stop(Standing::kRefused, "the call went on from state folders that had lost events", false);
  } else if (append.take_over && !replica_.store.failing()) {
    election_.take_over(append.term + 1);
  }
  return true;
}

bool ControlLog::handle(const Contact& from, const AppendReply& reply) {
  replica_.sample_round_trip(from.id, reply.stamp);
  adopt_term(reply.term);
  if (leader_ && reply.term == leader_->term()) leader_->on_reply(from, reply);
  return true;
}

bool ControlLog::handle(const Contact& from, const Knock& knock) {
  if (leader_) {
    leader_->on_knock(from, knock);
  } else {
    joiner_.direct(from, knock);
  }
  return true;
}

bool ControlLog::handle(const Contact& /*from*/, const Directions& directions) {
  election_.note_log(directions.log);
  joiner_.on_directions(directions);
  return true;
}

bool ControlLog::handle(const Contact& from, const TurnedAway& refusal) {
  if (refusal.why == Verdict::kStaleIncarnation) {
    joiner_.on_stale_incarnation(from.id, refusal.incarnation);
    return true;
  }
  const Standing standing = refusal.why == Verdict::kKicked ? Standing::kKicked
                            : refusal.why == Verdict::kLeft ? Standing::kLeft
                                                            : Standing::kRefused;
  stop(standing, explain(refusal.why), false);
  return true;
}

bool ControlLog::handle(const Contact& from, const Submit& submit) {
  return !leader_ || leader_->on_submit(from, submit);
}

bool ControlLog::handle(const Contact& from, const Fetch& fetch) {
  follower_.fetcher().on_fetch(from, fetch);
  return true;
}

bool ControlLog::handle(const Contact& from, const Fetched& fetched) {
  if (!well_formed(fetched)) return false;
  follower_.on_fetched(from.id, fetched);
  return true;
}

void ControlLog::on_restart(MemberId member) {
  if (leader_) leader_->on_restart(member);
  // Its leases still bind, but there is no doubt that the leader is gone.
  if (member == replica_.leader) replica_.suspect_leader_at(replica_.now());
  alarm_.no_later_than(replica_.now());
}

void ControlLog::on_banned() { stop(Standing::kKicked, explain(Verdict::kKicked), false); }

void ControlLog::on_write_done(WriteId write, bool durable) {
  replica_.store.on_write_done(write, durable);
  if (!stopped() && !leader_) follower_.on_write_done();
  settle();
}

void ControlLog::on_timer() { settle(); }

void ControlLog::submit(const Request& request) {
  if (stopped() || leave_by_ != kNever) {
    return replica_.context.driver.notify(Refused{request.id, "no longer in the call"});
  }
  outbox_.submit(request);
  settle();
}

void ControlLog::leave() {
  if (stopped() || leave_by_ != kNever) return;
  if (replica_.incarnation == 0 && replica_.store.last() == 0) {
    return stop(Standing::kLeft, explain(Verdict::kLeft), false);
  }
  leave_by_ = replica_.now() + kLeaveWithin;
  replica_.leaving = true;
  outbox_.submit_leave();
  settle();
}

void ControlLog::set_resting(bool resting) {
  replica_.resting = resting;
  alarm_.no_later_than(replica_.now());
}

bool ControlLog::is_voter() const { return replica_.store.council().contains(replica_.seat()); }

void ControlLog::note_term(Term term) {
  joiner_.note_term(term);
  alarm_.no_later_than(replica_.now());
}

bool ControlLog::shuts_out(MemberId member) const {
  return caught_up_ && replica_.ledger.invite_code() && !replica_.ledger.account(member);
}

bool ControlLog::silences(MemberId member) const {
  return roster().silenced(member) || replica_.second_copy.keeps_muted(member) ||
         std::ranges::count(held_silent_, member) > 0;
}

void ControlLog::note_held_orders() {
  const Ledger& ledger = replica_.ledger;
  const std::pair held(ledger.applied(), replica_.store.end());
  if (!caught_up_ || std::exchange(held_in_, held) == held) return;
  std::vector<MemberId> silent;
  bool promoted = false;
  for (Position at = ledger.applied() + 1; at <= replica_.store.last(); ++at) {
    const Entry entry = replica_.store.entry_at(at);
    const Account* author = ledger.present(entry.author);
    const bool binds = promoted || (author && author->member.moderator);
    promoted |=
        entry.kind == EntryKind::kSuccession || (entry.kind == EntryKind::kPromote && binds);
    if (!binds || (entry.kind != EntryKind::kMute && entry.kind != EntryKind::kKick)) continue;
    if (const Member* target = ledger.roster().find(entry.name)) silent.push_back(target->id);
  }
  if (std::exchange(held_silent_, silent) != silent) ++replica_.revision;
}

void ControlLog::stop(Standing standing, std::string_view why, bool saw_departure) {
  if (stopped()) return;
  standing_ = standing;
  ++replica_.revision;
  replica_.end_tenure();
  leader_.reset();
  outbox_.close(why, saw_departure);
  if (standing == Standing::kRefused) replica_.context.driver.notify(JoinRefused{std::string(why)});
  alarm_.clear();
}

void ControlLog::settle() {
  if (!started_) start();
  if (alarm_.due() < replica_.now() - kOverslept) joiner_.on_woken();
  alarm_.clear();
  if (replica_.now() >= leave_by_) stop(Standing::kLeft, explain(Verdict::kLeft), false);
  if (leader_) leader_->replication().advance_commit();
  apply_committed();
  if (stopped()) return;
  poll_roles();
  replica_.store.poll(alarm_);
  note_held_orders();
  report_changes();
  alarm_.no_later_than(leave_by_);
}

void ControlLog::poll_roles() {
  histories_.poll(leader_ != nullptr, election_.would_begin_history(), alarm_);
  if (!leader_) {
    if (std::optional<Mandate> mandate = election_.poll(alarm_)) {
      lead(std::move(*mandate));
    } else {
      joiner_.poll(alarm_);
      distances_.poll(alarm_);
      follower_.fetcher().poll(alarm_);
    }
  }
  offer_requests();
  if (leader_) {
    if (replica_.incarnation == 0) leader_->on_knock(replica_.transport.self(), joiner_.knock());
    if (leave_by_ != kNever) leader_->hand_over_now();
    const Leader::Wish wish = leader_->poll(alarm_);
    transferring_ = leader_->transfer_committed();
    if (wish == Leader::Wish::kStepDown) step_down();
    if (wish == Leader::Wish::kRollBack) roll_back();
    if (!leader_) alarm_.no_later_than(replica_.now());
  }
  const Tenure& tenure = replica_.tenure;
  if (tenure.term != 0 && !(leader_ && leader_->term() == tenure.term)) {
    if (replica_.now() >= tenure.lease_until) {
      replica_.end_tenure();
    } else {
      alarm_.no_later_than(tenure.lease_until);
    }
  }
  if (tenure.term == 0) transferring_ = false;
}

void ControlLog::offer_requests() {
  std::array<uint8_t, kEntriesBudget> buffer;
  const Submit submit{outbox_.poll(buffer, alarm_)};
  if (submit.requests.empty()) return;
  if (leader_) {
    leader_->on_submit(replica_.transport.self(), submit);
  } else {
    replica_.send_urgently(replica_.leader, submit);
  }
}

void ControlLog::apply_committed() {
  // A newcomer takes in all history in one step, so that no old mute ever acts on live media.
  const bool has_own_join = replica_.incarnation != 0 && replica_.commit >= replica_.incarnation;
  if (!caught_up_ && !has_own_join && !leader_) return;
  Ledger& ledger = replica_.ledger;
  if (ledger.applied() < replica_.commit) histories_.announce();
  while (ledger.applied() < replica_.commit && !stopped()) {
    const Entry entry = replica_.store.entry_at(ledger.applied() + 1);
    if (entry.kind == EntryKind::kUnmute && replica_.second_copy.holds_back(ledger.applied() + 1)) {
      const Member* target = roster().find(entry.name);
      if (target != nullptr && target->muted) replica_.second_copy.keep_muted(target->id);
    }
    const Outcome outcome = ledger.apply(entry);
    if (entry.kind != EntryKind::kChat) ++replica_.revision;
    if (outcome.event) replica_.second_copy.notify(ledger.applied(), *outcome.event);
    if (leader_) leader_->on_applied(entry, outcome);
    if (outcome.verdict == Verdict::kAccepted) carry_out(entry, outcome);
    outbox_.on_applied(entry, outcome);
  }
}

// An entry's effects beyond the ledger. A newcomer replays history, and must not act that out.
void ControlLog::carry_out(const Entry& entry, const Outcome& outcome) {
  const bool about_self = outcome.subject == replica_.id();
  const bool this_run = entry.author == replica_.seat();
  if (entry.kind == EntryKind::kKick) {
    if (about_self) return stop(Standing::kKicked, explain(Verdict::kKicked), true);
    replica_.transport.ban(outcome.subject);
  } else if (entry.kind == EntryKind::kJoin && this_run) {
    caught_up_ = true;
    replica_.set_incarnation(replica_.ledger.applied());
  } else if (entry.kind == EntryKind::kJoin && about_self && caught_up_) {
    return stop(Standing::kRefused, explain(Verdict::kStaleIncarnation), true);
  } else if (entry.kind == EntryKind::kLeave && this_run) {
    return stop(Standing::kLeft, explain(Verdict::kLeft), true);
  } else if (entry.kind == EntryKind::kLeave || entry.kind == EntryKind::kExpire) {
    // The member may be back already, in a run that the log has yet to tell of.
    const Contact* contact = replica_.transport.find(outcome.subject);
    const bool same_run = contact && contact->boot == entry.author.boot;
    const bool heard_lately = contact && replica_.now() - contact->last_heard < kLongestLease;
    if (same_run && !about_self && (entry.kind == EntryKind::kLeave || !heard_lately)) {
      replica_.transport.forget(outcome.subject);
    }
  }
}

void ControlLog::report_invite() {
  const Ledger& ledger = replica_.ledger;
  PeerConfig& config = replica_.context.config;
  const Secret secret = ledger.secret().value_or(config.call_secret);
  const std::optional<Secret>& code =
      ledger.invite_code() == kDoorShut ? config.invite_code : ledger.invite_code();
  if (secret == config.call_secret && code == config.invite_code) return;
  if (secret != config.call_secret) replica_.transport.replace_secret(secret);
  config.call_secret = secret;
  config.invite_code = code;
  replica_.context.driver.notify(InviteReplaced{secret, code});
}

void ControlLog::report_moderators() {
  std::vector<std::string> names;
  for (const Member& member : roster().members()) {
    if (member.moderator) names.push_back(member.name);
  }
  if (std::exchange(moderators_, names) == names) return;
  replica_.context.driver.notify(ModeratorsChanged{std::move(names)});
}

void ControlLog::report_changes() {
  if (standing_ == Standing::kJoining && replica_.incarnation != 0) standing_ = Standing::kMember;
  if (!may_vote_ && caught_up_) {
    const Seat* seat = seat_of(replica_.ledger.council(), replica_.id());
    may_vote_ = !seat || *seat == replica_.seat();
    if (may_vote_) replica_.context.driver.trace({.kind = TraceKind::kMayVote});
  }
  if (reported_term_ != replica_.host_term && caught_up_) {
    if (const Member* host = roster().find(replica_.host)) {
      reported_term_ = replica_.host_term;
      replica_.context.driver.notify(HostChanged{host->name, reported_term_});
    }
  }
  if (caught_up_ && std::exchange(reported_revision_, replica_.revision) != replica_.revision) {
    report_invite();
    report_moderators();
  }
  const bool prepared = transfer_prepared();
  if (std::exchange(was_prepared_, prepared) != prepared) ++replica_.revision;
}

}  // namespace lanternhall
