#include "core/log/exit.h"

#include <utility>

namespace lanternhall::control {
namespace {

// If a host was giving this member a seat as it began to rest, that entry has arrived by then.
constexpr Duration kReleasedUnheardAfter = 2s;

}  // namespace

void Exit::set_resting(bool resting) {
  replica_.attendance.set_resting(resting);
  view_.publish();
  alarm_.no_later_than(replica_.now());
}

void Exit::dismiss_for(Duration time) {
  replica_.attendance.dismiss_for(time);
  view_.publish();
  alarm_.no_later_than(replica_.now());
}

void Exit::begin_leaving() {
  replica_.context.departure.reach(OwnDeparture::Stage::kHandingOver, replica_.now());
  view_.publish();
  alarm_.no_later_than(replica_.now());
}

bool Exit::is_signing_off() const {
  return replica_.context.departure.has_reached(OwnDeparture::Stage::kSigningOff);
}

bool Exit::leave() {
  if (role_.is_stopped() || is_signing_off()) return false;
  // By leaving, the owner declines to take the call back, so its next run sets this log aside and
  // joins.
  if (diagnosis_.holdup().obstacle == Obstacle::kLostKick) {
    stop(Verdict::kForked);
    return false;
  }
  // A knock that has gone out may have been admitted, and a leave must follow that join.
  const bool may_have_knocked =
      joiner_.has_knocked_ahead() || !replica_.transport.contacts().empty();
  if (!replica_.attendance.has_joined() && replica_.store.last() == 0 && !may_have_knocked) {
    stop(Verdict::kLeft);
    return false;
  }
  replica_.context.departure.reach(OwnDeparture::Stage::kSigningOff, replica_.now());
  begin_leaving();
  outbox_.requests().submit_leave();
  return true;
}

bool Exit::announce_closing() {
  if (role_.is_stopped() || !replica_.attendance.has_joined() || is_signing_off()) return false;
  farewells_.say_closing();
  return true;
}

bool Exit::handle(const Contact& from, const Closing& /*closing*/) {
  farewells_.on_closing({from.id, from.boot});
  return true;
}

void Exit::leave_now() {
  if (role_.is_stopped()) return;
  farewells_.say();
  stop(Verdict::kLeft);
}

// A leaving member whose meeting is over stops at once, and does not join the next meeting only to
// leave it.
void Exit::leave_if_signed_off() {
  const Ledger& ledger = replica_.ledger();
  if (replica_.attendance.is_leaving() && ledger.is_left_over(replica_.run()) &&
      !ledger.present(replica_.run()) && !replica_.has_seat(replica_.id())) {
    stop(Verdict::kMeetingOver, true);
  }
}

void Exit::stop(Verdict cause, bool saw_departure) {
  if (role_.is_stopped()) return;
  const bool has_left = cause == Verdict::kLeft || cause == Verdict::kMeetingOver;
  // If the ledger says that this run has left although it never asked to, it was kicked and has
  // been unbanned since.
  if (has_left && !replica_.attendance.is_leaving() && replica_.caught_up())
    cause = Verdict::kKicked;
  const JoinStatus status = cause == Verdict::kKicked ? JoinStatus::kKicked
                            : has_left                ? JoinStatus::kLeft
                                                      : JoinStatus::kRefused;
  const Reason why = explain(cause);
  role_.become(Role::Stopped{status});
  replica_.revision.raise();
  // The next meeting may go on from this folder, and must have all that was applied here.
  replica_.flush_store();
  replica_.keeper.close();
  reopen_requests_.close(why);
  outbox_.close(why, saw_departure);
  if (status == JoinStatus::kRefused)
    replica_.context.driver.notify(JoinRefused{why.text, why.cause});
  alarm_.clear();
  view_.publish();
}

bool Exit::released() const {
  const Attendance& attendance = replica_.attendance;
  if (attendance.resting_since() == kNever) return false;
  // While the servers are down, nobody's events depend on the host either.
  if (role_.leader() && replica_.store.is_kept() && replica_.host.age() > kHostIsGoneAfter)
    return true;
  if (role_.leader()) return !role_.leader()->voter_changes().anyone_answers();
  if (attendance.unreleased_rest() == 0) return true;
  const Time now = replica_.now();
  if (now - attendance.resting_since() < kReleasedUnheardAfter) return false;
  // A member that has no seat will not be given one, since each of its answers now says that it
  // rests. A member that hears nobody may rest even with a seat, which is then of no use.
  return !replica_.has_seat(replica_.id()) ||
         std::ranges::none_of(replica_.transport.contacts(), [&](const Contact& contact) {
           return now - contact.last_heard < kIdlePatience;
         });
}

void Exit::poll() {
  const Time now = replica_.now();
  leave_extension_.poll();
  OwnDeparture& departure = replica_.context.departure;
  const Time leave_by = is_signing_off() ? departure.end_of(leave_budget::kSignOff) : kNever;
  if (now >= leave_by) {
    now < leave_extension_.until() ? departure.reach(OwnDeparture::Stage::kExtended, now)
                                   : leave_now();
  }
  leave_if_signed_off();
  if (role_.is_stopped()) return;
  if (std::exchange(seen_intent_, replica_.attendance.intent()) != replica_.attendance.intent()) {
    replica_.revision.raise();
    if (role_.leader()) role_.leader()->voter_changes().review_now();
  }
  if (!replica_.attendance.is_leaving()) return;
  const Time give_up_at = departure.end_of(leave_budget::kQueuedRequests);
  if (now >= give_up_at) outbox_.refuse_queued(explain(Verdict::kLeft));
  alarm_.no_later_than(now < give_up_at ? give_up_at
                       : now < leave_by ? leave_by
                                        : leave_extension_.until());
}

}  // namespace lanternhall::control
