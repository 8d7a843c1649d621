#include "core/log/doorstep.h"

namespace lanternhall::control {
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

void Doorstep::on_rejected(const Rejection& rejection) {
  if (rejection.why == Rejection::Why::kKicked) {
    // A member whose log is behind may not know that the ban was lifted.
    const Position last_join =
        std::max(replica_.attendance.join_position(), guests_.table().of(replica_.id()).last_join);
    if (last_join > rejection.join) return;
    // This peer has just won an election with the newest log, which will decide on its join. The
    // member that rejects it may be on a fork.
    if (role_.leader() && !replica_.attendance.has_joined()) return;
    if (!role_.is_stopped() && forks_.appeal(Verdict::kKicked))
      return alarm_.no_later_than(replica_.now());
    // If this peer had already seen itself dropped from the join that the kick ends, none of its
    // later requests can have been stored.
    const Device* own = replica_.ledger().device(replica_.id());
    const bool saw_departure = own && own->boot == replica_.run().boot &&
                               own->presence == Presence::kExpired &&
                               own->incarnation == rejection.join;
    exit_.stop(Verdict::kKicked, saw_departure);
  } else if (!replica_.attendance.has_joined() && !role_.leader() &&
             !guests_.was_welcomed_within(kMembersLagBy)) {
    rejection.why == Rejection::Why::kMustWait ? on_told_to_wait()
                                               : exit_.stop(verdict_of(rejection.why));
  }
}

void Doorstep::on_told_to_wait() {
  // A peer cannot wait in the lobby if it leads the log itself, or if this run has already been in
  // the call.
  if (role_.leader() || replica_.caught_up()) return exit_.stop(Verdict::kMustWait);
  if (replica_.attendance.has_joined()) return;  // the answer was late
  guests_.on_told_to_wait();
  view_.publish();
}

void Doorstep::on_welcomed() {
  guests_.on_welcomed();
  view_.publish();
}

// When nobody is in the call, only the keeper can say whether the door is open.
void Doorstep::follow_keepers_door() {
  const keeper::Client* client = replica_.keeper.client();
  guests_.on_keepers_door(client && client->in_touch() &&
                          client->view().status == keeper::AccessStatus::kLockedOut);
  if (!client || guests_.was_welcomed_within(kJoinTakesUpTo)) return;
  const keeper::AccessStatus status = client->view().status;
  if (status < keeper::AccessStatus::kShutOut || status > keeper::AccessStatus::kMustWait ||
      replica_.whole_ledger().device(replica_.id())) {
    return;
  }
  if (status == keeper::AccessStatus::kMustWait && client->view().demands_grants &&
      replica_.context.config.grant.empty()) {
    // It would only hold a name in the lobby, which may be that of someone who has a grant.
    exit_.stop(Verdict::kNeedsGrant);
  } else if (status == keeper::AccessStatus::kMustWait) {
    on_told_to_wait();
  } else if (status == keeper::AccessStatus::kShutOut && client->view().link_was_replaced &&
             guests_.table().has_waited) {
    exit_.stop(Verdict::kReplacedInvite);
  } else if (status == keeper::AccessStatus::kLockedOut) {
    // Only members know whether one who waited was admitted before the lock.
    if (replica_.now() - replica_.started >= kBelieveKeepersLockAfter &&
        (!guests_.table().has_waited || guests_.has_been_locked_for(kJoinTakesUpTo)))
      on_rejected({Rejection::Why::kLocked});
  }
}

}  // namespace lanternhall::control
