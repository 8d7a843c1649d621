#include "core/log/diagnosis.h"

#include "core/log/replica/access_list.h"
#include "core/log/replication/unseen_visit.h"

namespace lanternhall::control {

Holdup Diagnosis::holdup() const {
  if (!role_.leader()) return keeper_election_.holdup();
  const keeper::Client& client = role_.leader()->replication().keeper();
  if (!replica_.store.seating().counts_keeper() || client.in_touch()) return {};
  return {why_unanswered(client.view())};
}

Reason Diagnosis::awaited() const {
  if (keeper_election_.is_catching_up())
    return "this peer is still reading the events that it missed, and joins when it has them";
  if (fetcher_.hopeless()) {
    return "nobody in the call still has the events that this state folder has missed, so it waits "
           "for a member who has. To join without them, leave, delete state.db* from it, keep the "
           "identity, and wait 30 s";
  }
  if (role_.leader() && may_be_reopened_unseen(replica_, role_.leader()->replication()))
    return plainly(
        "chat and orders wait for up to 10 s, in case the meeting that has just fallen silent "
        "comes back");
  // The keeper learns that a visitor was admitted only when its join is stored, so its refusal
  // until then is not reported.
  if (guests_.table().reception == Reception::kAdmitted && keeper_election_.is_kept_at_door())
    return {};
  const Holdup found = holdup();
  if (found.obstacle == Obstacle::kKeeperIsSilent && replica_.attendance.is_vouched_for() &&
      !view_.may_send()) {
    return {Cause::kOnlyListens,
            "the rendezvous, which stores this call's events, does not answer. This peer only "
            "listens meanwhile: it has restarted, and cannot rule out that it was muted"};
  }
  return explain(found);
}

Reason Diagnosis::why_no_host() const {
  if (role_.leader() && role_.leader()->replication().lacks_disks()) {
    return "events wait, because too many of the members who store them have a full or hung disk";
  }
  if (Reason why = awaited(); !why.empty()) return why;
  if (!role_.leader() && replica_.leader.is_heard()) {
    if (replica_.store.is_kept()) {
      return "the host is heard, but the rendezvous does not store its events, or they do not get "
             "here";
    }
    return "the host is heard, but it cannot acknowledge events or they do not get here";
  }
  if (replica_.has_seat(replica_.id())) return "a majority of the call's voters cannot be reached";
  return "the call has no host that this peer can reach";
}

bool Diagnosis::needs_reopening() const {
  const keeper::Client* client = replica_.keeper.client();
  if (!role_.leader() && client && client->view().may_take_back) return true;
  if (keeper_election_.is_catching_up() || fetcher_.hopeless()) return false;
  switch (holdup().obstacle) {
    case Obstacle::kKeeperForgot:
    case Obstacle::kOtherKeeper:
    case Obstacle::kUsurped:
    case Obstacle::kLostKick:
    case Obstacle::kReopeningWaits:
      return true;
    // The last meeting's voters could not hand their seats to a keeper that has lost the call.
    case Obstacle::kVotersAbsent:
      return client && !replica_.store.imported() &&
             (may_be_reopened(client->view()) || hears_only_others(client->view()));
    default:
      return false;
  }
}

std::vector<std::string> Diagnosis::reopening_waits_for() const {
  Holdup found = holdup();
  if (found.obstacle != Obstacle::kReopeningWaits) return {};
  return std::move(found.absent);
}

}  // namespace lanternhall::control
