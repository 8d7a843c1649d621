#include "core/log/knocks.h"

#include "core/membership/admission/join_policy.h"

namespace lanternhall::control {

bool Knocks::handle(const Contact& from, const Knock& knock) {
  guests_.on_knock(from, knock);
  guests_.publish();
  unmutes_.tell(from.id);
  if (role_.roster().find(from.id)) outbox_.unsaved_orders().tell(from.id);
  if ((replica_.caught_up() || reentry_.may_speak()) && !outbox_.waiting_orders().kicks(from.id))
    reentry_.on_knock(from,
                      view_.published().silences(from.id) && !role_.roster().silenced(from.id),
                      [this](MemberId member) { return exit_.farewells().has(member); });
  if (!role_.leader()) joiner_.direct(from);
  answer_knock(from, knock);
  if (!role_.leader() && guests_.trust_in(from.id) == Trust::kStranger) exchange_.check_on(from.id);
  // A run that is left over from an earlier meeting is admitted only once it has read in the log
  // that the meeting ended.
  if (replica_.ledger().is_left_over({from.id, from.boot}) ||
      (knock.rejoin && knock.rejoin->ended < replica_.ledger().meeting_ended()))
    exchange_.check_on(from.id);
  return true;
}

bool Knocks::handle(const Contact& from, const Testimony& word) {
  reentry_.on_testimony(from.id, word);
  if (replica_.commit() < word.commit.position) exchange_.compare_with(from.id);
  return true;
}

// Any member can tell a replaced run to stop, and can tell a new run which one it replaces, so that
// its first knock at the host succeeds.
void Knocks::answer_knock(const Contact& from, const Knock& knock) {
  const RunId run{from.id, from.boot};
  if (role_.leader() && outbox_.holds_up_join_of(from.id)) return;
  std::optional<TurnedAway> answer = role_.leader() ? role_.leader()->on_knock(from, knock)
                                                    : newest_run_for(replica_.ledger(), run);
  if (!answer || (!role_.leader() && answer->incarnation <= knock.replaces)) return;
  replica_.post.send_to_run(run, *answer);
  if (!knock.via) return;
  answer->for_run = run;
  replica_.post.send(*knock.via, *answer);
}

// A leader may have restarted or been dropped, and gets in by the same rules as anyone.
void Knocks::knock_at_own_door() {
  const Attendance& attendance = replica_.attendance;
  if (replica_.ledger().present(replica_.run()) && replica_.ledger().in_session()) return;
  // A run that has already joined must first learn whether its meeting was ended.
  if (!attendance.is_leaving() &&
      (!attendance.has_joined() || role_.leader()->replication().established()))
    role_.leader()->begin_meeting();
  const Contact& self = replica_.transport.self();
  const Knock knock = joiner_.knock();
  if (const std::optional<TurnedAway> answer = role_.leader()->on_knock(self, knock))
    handle(self, *answer);
  if (role_.leader() && joiner_.knock().replaces != knock.replaces)
    alarm_.no_later_than(replica_.now());
}

void Knocks::on_knock_of_other_run(const Contact& from, const Knock& knock) {
  answer_knock(from, knock);
  // The knock is passed on, since its sender may have no link to the host. That is always so if
  // another run of the same member is the host.
  if (!role_.leader()) replica_.pass_on({{from.id, from.boot}, from.key, 0, knock});
}

bool Knocks::handle(const Contact& from, const Directions& directions) {
  const bool hosted = directions.leader != kNobody;
  if (hosted && !replica_.attendance.has_joined() && joiner_.takes_detour())
    exchange_.compare_with(from.id);
  if (hosted) keeper_election_.turns().on_leader_named();
  joiner_.on_directions(directions);
  return true;
}

bool Knocks::handle(const Contact& from, const TurnedAway& refusal) {
  if (refusal.for_run) {
    TurnedAway onward = refusal;
    onward.for_run.reset();
    replica_.post.send_to_run(*refusal.for_run, onward);
  } else if (refusal.why == Verdict::kStaleIncarnation) {
    on_newer_run(from.id, refusal);
  } else if (refusal.why == Verdict::kMustWait) {
    doorstep_.on_told_to_wait();
  } else if (refusal.why == Verdict::kForked) {
    keeper_election_.forks().appeal({});  // that host may only have been replaced
  } else if (refusal.why != Verdict::kKicked ||
             !keeper_election_.forks().appeal(Verdict::kKicked)) {
    // This peer's own leave may be among the committed events that only wait for its disk.
    if (refusal.why == Verdict::kLeft && replica_.ledger().applied() < replica_.commit())
      return true;
    exit_.stop(refusal.why);
  }
  return true;
}

void Knocks::on_newer_run(MemberId teller, const TurnedAway& news) {
  const bool has_been_in = replica_.attendance.has_joined() || news.last_request;
  if (!has_been_in || news.incarnation <= joiner_.claim()) {
    return joiner_.on_stale_incarnation(teller, news.incarnation);
  }
  const Reason why = explain(Verdict::kStaleIncarnation);
  if (news.last_request) outbox_.requests().refuse_after(*news.last_request, why);
  exit_.stop(Verdict::kStaleIncarnation);
}

}  // namespace lanternhall::control
