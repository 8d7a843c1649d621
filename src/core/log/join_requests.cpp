// The part of ControlLog that deals with knocks, and with which run of a member is in the call.

#include "core/log/control_log.h"

namespace lanternhall {

using namespace control;

bool ControlLog::handle(const Contact& from, const Knock& knock) {
  guests_.on_knock(from, knock);
  guests_.publish(caught_up_);
  unmutes_.tell(from.id);
  if (roster().find(from.id)) outbox_.unsaved_orders().tell(from.id);
  if ((caught_up_ || reentry_.may_speak()) && !outbox_.waiting_orders().kicks(from.id))
    reentry_.on_knock(from, view_.silences(from.id) && !roster().silenced(from.id),
                      [this](MemberId member) { return farewells_.has(member); });
  if (!leader()) joiner_.direct(from);
  answer_knock(from, knock);
  if (!leader() && trust_in(from.id) == Trust::kStranger) check_on(from.id);
  // A run that is left over from an earlier meeting is admitted only once it has read in the log
  // that the meeting ended.
  if (replica_.ledger().is_left_over({from.id, from.boot}) ||
      (knock.rejoin && knock.rejoin->ended < replica_.ledger().meeting_ended()))
    check_on(from.id);
  return true;
}

bool ControlLog::handle(const Contact& from, const Witness& witness) {
  reentry_.on_witness(from.id, witness);
  if (replica_.commit() < witness.commit.position) compare_with(from.id);
  return true;
}

// Any member can tell a replaced run to stop, and can tell a new run which one it replaces, so that
// its first knock at the host succeeds.
void ControlLog::answer_knock(const Contact& from, const Knock& knock) {
  const Seat run{from.id, from.boot};
  std::optional<TurnedAway> answer =
      leader() ? leader()->on_knock(from, knock) : newest_run_for(replica_.ledger(), run);
  if (!answer || (!leader() && answer->incarnation <= knock.replaces)) return;
  replica_.post.send_to_run(run, *answer);
  if (!knock.via) return;
  answer->for_run = run;
  replica_.post.send(*knock.via, *answer);
}

// A leader may have restarted or been dropped, and gets in by the same rules as anyone.
void ControlLog::knock_at_own_door() {
  const Attendance& attendance = replica_.attendance;
  if (replica_.ledger().present(replica_.seat()) && replica_.ledger().in_session()) return;
  // A run that has already joined must first learn whether its meeting was ended.
  if (!attendance.is_leaving() &&
      (!attendance.has_joined() || leader()->replication().established()))
    leader()->begin_meeting();
  const Contact& self = replica_.transport.self();
  const Knock knock = joiner_.knock();
  if (const std::optional<TurnedAway> answer = leader()->on_knock(self, knock))
    handle(self, *answer);
  if (leader() && joiner_.knock().replaces != knock.replaces) alarm_.no_later_than(replica_.now());
}

void ControlLog::on_other_run(const Contact& from, Reader& body) {
  if (stopped() || body.fixed<MessageType>() != MessageType::kKnock) return tell_if_replaced(from);
  const auto knock = read_as<Knock>(body);
  if (!body.ok()) return;
  answer_knock(from, knock);
  // The knock is passed on, since its sender may have no link to the host. That is always so if
  // another run of the same member is the host.
  if (!leader()) handle(from, Errand{{from.id, from.boot}, from.key, 0, knock});
  settle();
}

void ControlLog::tell_if_replaced(const Contact& run) {
  const Seat seat{run.id, run.boot};
  if (stopped() || !replica_.ledger().replaced(seat)) return;
  if (const auto news = newest_run_for(replica_.ledger(), seat))
    replica_.post.send_to_run(seat, *news);
}

bool ControlLog::handle(const Contact& from, const Directions& directions) {
  const bool hosted = directions.leader != kNobody;
  if (hosted && !replica_.attendance.has_joined() && joiner_.takes_detour()) compare_with(from.id);
  if (hosted) keeper_election_.turns().on_leader_named();
  joiner_.on_directions(directions);
  return true;
}

bool ControlLog::handle(const Contact& from, const TurnedAway& refusal) {
  if (refusal.for_run) {
    TurnedAway onward = refusal;
    onward.for_run.reset();
    replica_.post.send_to_run(*refusal.for_run, onward);
  } else if (refusal.why == Verdict::kStaleIncarnation) {
    on_newer_run(from.id, refusal);
  } else if (refusal.why == Verdict::kMustWait) {
    on_told_to_wait();
  } else if (refusal.why == Verdict::kForked) {
    keeper_election_.forks().appeal({});  // that host may only have been replaced
  } else if (refusal.why != Verdict::kKicked ||
             !keeper_election_.forks().appeal(Verdict::kKicked)) {
    // This peer's own leave may be among the committed events that only wait for its disk.
    if (refusal.why == Verdict::kLeft && replica_.ledger().applied() < replica_.commit())
      return true;
    stop(refusal.why);
  }
  return true;
}

void ControlLog::on_newer_run(MemberId teller, const TurnedAway& news) {
  const bool has_been_in = replica_.attendance.has_joined() || news.last_request;
  if (!has_been_in || news.incarnation <= joiner_.claim()) {
    return joiner_.on_stale_incarnation(teller, news.incarnation);
  }
  const std::string_view why = explain(Verdict::kStaleIncarnation);
  if (news.last_request) outbox_.requests().refuse_after(*news.last_request, why);
  stop(Verdict::kStaleIncarnation);
}

// The ledger does not list a run that came back in an outage.
bool ControlLog::is_left_over() const {
  const Account* own = replica_.ledger().account(replica_.id());
  return own && replica_.ledger().is_left_over({replica_.id(), own->boot}) &&
         (own->boot == replica_.seat().boot || replica_.attendance.has_reentered());
}

void ControlLog::follow_end_of_meeting() {
  const std::optional<Rejoin>& rejoin = joiner_.rejoin();
  if (!is_left_over()) {
    if (rejoin) joiner_.set_rejoin({});
  } else if (!rejoin || rejoin->ended != replica_.ledger().meeting_ended()) {
    on_left_over();
  }
}

// Called when this run's meeting is over. None of its lines may go into the next meeting. If it was
// awake and on the roster until the meeting timed out, its waiting orders still count, as stored
// ones do. If it also kept hearing others, an outsider has only split the meeting in two, and its
// devices stay on.
void ControlLog::on_left_over() {
  const Ledger& ledger = replica_.ledger();
  if (stopped() || replica_.attendance.is_leaving() || !is_left_over()) return;
  Rejoin rejoin = joiner_.rejoin().value_or(
      Rejoin{.stayed = true, .lines = caught_up_ ? ledger.account(replica_.id())->lines : 0});
  rejoin.ended = ledger.meeting_ended();
  const bool has_company = replica_.isolation.has_kept_company();
  rejoin.stayed &= ledger.roster().find(replica_.id()) && ledger.owes_goodbye(replica_.id()) &&
                   (has_company || replica_.isolation.woke_at() == kLongAgo);
  outbox_.requests().give_up_for_next_meeting(rejoin);
  if (!rejoin.stayed || !has_company) {
    replica_.context.driver.notify(MicrophoneMuted{});
    switched_off_at_ = replica_.now();
  }
  joiner_.set_rejoin(rejoin);
}

// Whether the member joined a later meeting than this peer's. Members who slept and woke together
// may have gone on talking, and a new child would be sent the last moment of that.
bool ControlLog::comes_after_own_meeting(MemberId member) const {
  constexpr Duration kMediaLingersFor = 600ms;  // sound stays playable for 400 ms of that
  const Account* account = replica_.ledger().account(member);
  // After so long with no host, this peer cannot know that a newcomer has not come to a later
  // meeting.
  if (!account)
    return !replica_.isolation.has_kept_company() ||
           replica_.host.age() > keeper::kMeetingEndsAfter;
  return replica_.now() - kMediaLingersFor < switched_off_at_ &&
         account->reads_after >= replica_.ledger().meeting_ended();
}

void ControlLog::on_join_applied(const Seat& run) {
  const Position position = replica_.ledger().applied();
  if (run == replica_.seat()) {
    caught_up_ = true;
    replica_.attendance.on_joined(position);
    if ((replica_.leader.is_heard() && replica_.store.term_at(position) == replica_.store.term()) ||
        switched_off_at_ > replica_.isolation.found_at())
      replica_.isolation.on_joined();
    // A host writes only to members on its roster, and those whose meeting it has ended may knock
    // only seldom. So it tells them here.
    for (const Contact& contact : replica_.transport.contacts()) {
      if (leader() && replica_.ledger().is_left_over({contact.id, contact.boot}))
        compare_with(contact.id);
    }
  } else if (run.member == replica_.id()) {
    if (caught_up_ && position > joiner_.claim()) stop(Verdict::kStaleIncarnation, true);
  } else if (const Contact* current = replica_.transport.find(run.member);
             current && replica_.ledger().replaced({current->id, current->boot})) {
    tell_if_replaced(*current);
    replica_.transport.forget(run.member);
  }
}

}  // namespace lanternhall
