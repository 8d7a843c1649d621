// The part of ControlLog that waits in the lobby, and tells the host who else does.

#include "core/log/control_log.h"

namespace lanternhall {

using namespace control;

namespace {

// Under a council of members the keeper's copy of the door may be out of date, so members get this
// long to answer first.
constexpr Duration kBelieveKeepersLockAfter = 3s;
// After one member's offer, another whose log is behind may still tell this peer to wait.
constexpr Duration kMembersLagBy = 2s;
// The keeper goes on telling an admitted visitor to wait until its join is stored, and a tab's
// first connection can take many seconds.
constexpr Duration kJoinTakesUpTo = 20s;

Verdict verdict_of(Rejection::Why why) {
  if (why == Rejection::Why::kLocked) return Verdict::kLocked;
  if (why == Rejection::Why::kNameWaits) return Verdict::kNameWaits;
  return why == Rejection::Why::kLobbyFull ? Verdict::kLobbyFull : Verdict::kTurnedAway;
}

}  // namespace

bool ControlLog::shuts_out(MemberId member) const {
  return caught_up_ &&
         (guests_.is_unknown(member) || guests_.is_on_trial(member) ||
          outbox_.waiting_orders().is_uninformed(member) || comes_after_own_meeting(member));
}

void ControlLog::on_rejected(const Rejection& rejection) {
  if (rejection.why == Rejection::Why::kKicked) {
    // A member whose log is behind may not know that the ban was lifted.
    const Position last_join =
        std::max(replica_.attendance.join_position(), guests().of(replica_.id()).last_join);
    if (last_join > rejection.join) return;
    // This peer has just won an election with the newest log, which will decide on its join. The
    // member that rejects it may be on a fork.
    if (leader() && !replica_.attendance.has_joined()) return;
    if (!stopped() && keeper_election_.forks().appeal(Verdict::kKicked))
      return alarm_.no_later_than(replica_.now());
    // If this peer had already seen itself dropped from the join that the kick ends, none of its
    // later requests can have been stored.
    const Account* own = replica_.ledger().account(replica_.id());
    const bool saw_departure = own && own->boot == replica_.seat().boot &&
                               own->presence == Presence::kExpired &&
                               own->incarnation == rejection.join;
    stop(Verdict::kKicked, saw_departure);
  } else if (!replica_.attendance.has_joined() && !leader() &&
             !guests_.was_welcomed_within(kMembersLagBy)) {
    rejection.why == Rejection::Why::kMustWait ? on_told_to_wait()
                                               : stop(verdict_of(rejection.why));
  }
}

void ControlLog::on_told_to_wait() {
  // A peer cannot wait in the lobby if it leads the log itself, or if this run has already been in
  // the call.
  if (leader() || caught_up_) return stop(Verdict::kMustWait);
  if (replica_.attendance.has_joined()) return;  // the answer was late
  guests_.on_told_to_wait();
  publish();
}

void ControlLog::on_welcomed() {
  guests_.on_welcomed();
  publish();
}

// When nobody is in the call, only the keeper can say whether the door is open.
void ControlLog::follow_keepers_door() {
  const keeper::Client* client = replica_.keeper.client();
  guests_.on_keepers_door(client && client->in_touch() &&
                          client->view().status == keeper::AccessStatus::kLockedOut);
  if (!client || guests_.was_welcomed_within(kJoinTakesUpTo)) return;
  const keeper::AccessStatus status = client->view().status;
  if (status < keeper::AccessStatus::kShutOut || status > keeper::AccessStatus::kMustWait ||
      replica_.whole_ledger().account(replica_.id())) {
    return;
  }
  if (status == keeper::AccessStatus::kMustWait) {
    on_told_to_wait();
  } else if (status == keeper::AccessStatus::kShutOut && client->view().link_was_replaced &&
             guests().has_waited) {
    stop(Verdict::kReplacedInvite);
  } else if (status == keeper::AccessStatus::kLockedOut) {
    // Only members know whether one who waited was admitted before the lock.
    if (replica_.now() - replica_.started >= kBelieveKeepersLockAfter &&
        (!guests().has_waited || guests_.has_been_locked_for(kJoinTakesUpTo)))
      on_rejected({Rejection::Why::kLocked});
  }
}

void ControlLog::on_visitor(const Seat& run, std::string_view name) {
  if (stopped() || !caught_up_) return;
  const Errand errand{.from = run, .body = Visit{name}};
  if (!leader() && replica_.leader.is_heard()) {
    replica_.post.send_urgently(replica_.leader.id(), errand);
  } else {
    handle(replica_.transport.self(), errand);
    alarm_.no_later_than(replica_.now());
  }
}

bool ControlLog::handle(const Contact& from, const Visit& visit) {
  leader()->on_visit({from.id, from.boot}, visit);
  return true;
}

}  // namespace lanternhall
