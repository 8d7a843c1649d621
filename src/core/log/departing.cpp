// The part of ControlLog that ends this member's participation, when it leaves, is kicked or goes
// to sleep.

#include <utility>

#include "core/log/control_log.h"

namespace lanternhall {

using namespace control;

namespace {

// If a host was giving this member a seat as it began to rest, that entry has arrived by then.
constexpr Duration kReleasedUnheardAfter = 2s;

}  // namespace

void ControlLog::set_resting(bool resting) {
  replica_.attendance.set_resting(resting);
  publish();
  alarm_.no_later_than(replica_.now());
}

void ControlLog::dismiss_for(Duration time) {
  replica_.attendance.dismiss_for(time);
  publish();
  alarm_.no_later_than(replica_.now());
}

void ControlLog::begin_leaving() {
  replica_.context.departure.reach(OwnDeparture::Stage::kHandingOver, replica_.now());
  publish();
  alarm_.no_later_than(replica_.now());
}

bool ControlLog::is_signing_off() const {
  return replica_.context.departure.has_reached(OwnDeparture::Stage::kSigningOff);
}

void ControlLog::leave() {
  if (stopped() || is_signing_off()) return;
  // By leaving, the owner declines to take the call back, so its next run sets this log aside and
  // joins.
  if (holdup().obstacle == Obstacle::kLostKick) return stop(Verdict::kForked);
  // A knock that has gone out may have been admitted, and a leave must follow that join.
  const bool may_have_knocked =
      joiner_.has_knocked_ahead() || !replica_.transport.contacts().empty();
  if (!replica_.attendance.has_joined() && replica_.store.last() == 0 && !may_have_knocked) {
    return stop(Verdict::kLeft);
  }
  replica_.context.departure.reach(OwnDeparture::Stage::kSigningOff, replica_.now());
  begin_leaving();
  outbox_.requests().submit_leave();
  settle();
}

void ControlLog::announce_closing() {
  if (stopped() || !replica_.attendance.has_joined() || is_signing_off()) return;
  farewells_.say_closing();
  settle();
}

bool ControlLog::handle(const Contact& from, const Closing& /*closing*/) {
  farewells_.on_closing({from.id, from.boot});
  return true;
}

void ControlLog::leave_now() {
  if (stopped()) return;
  farewells_.say();
  stop(Verdict::kLeft);
}

// A leaving member whose meeting is over stops at once, and does not join the next meeting only to
// leave it.
void ControlLog::leave_if_signed_off() {
  const Ledger& ledger = replica_.ledger();
  if (replica_.attendance.is_leaving() && ledger.is_left_over(replica_.seat()) &&
      !ledger.present(replica_.seat()) && !replica_.has_seat(replica_.id())) {
    stop(Verdict::kMeetingOver, true);
  }
}

bool ControlLog::released() const {
  const Attendance& attendance = replica_.attendance;
  if (attendance.resting_since() == kNever) return false;
  // While the servers are down, nobody's events depend on the host either.
  if (leader() && replica_.store.is_kept() && replica_.host.age() > kHostIsGoneAfter) return true;
  if (leader()) return !leader()->voter_changes().anyone_answers();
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

void ControlLog::poll_departure() {
  const Time now = replica_.now();
  leave_extension_.poll();
  OwnDeparture& departure = replica_.context.departure;
  const Time leave_by = is_signing_off() ? departure.end_of(leave_budget::kSignOff) : kNever;
  if (now >= leave_by) {
    now < leave_extension_.until() ? departure.reach(OwnDeparture::Stage::kExtended, now)
                                   : leave_now();
  }
  leave_if_signed_off();
  if (stopped()) return;
  if (std::exchange(seen_intent_, intent()) != intent()) {
    replica_.revision.raise();
    if (leader()) leader()->voter_changes().review_now();
  }
  if (!replica_.attendance.is_leaving()) return;
  const Time give_up_at = departure.end_of(leave_budget::kQueuedRequests);
  if (now >= give_up_at) outbox_.refuse_queued(explain(Verdict::kLeft));
  alarm_.no_later_than(now < give_up_at ? give_up_at
                       : now < leave_by ? leave_by
                                        : leave_extension_.until());
}

}  // namespace lanternhall
