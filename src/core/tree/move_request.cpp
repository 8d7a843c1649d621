#include "core/tree/move_request.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

constexpr Duration kObstacleWait = 3s;
constexpr Duration kMapCatchesUpIn = 500ms;
constexpr const char* kBelowUs = "the new parent is below this peer in the tree";

const char* explain(AbortReason reason, const Refusal* refusal) {
  if (refusal != nullptr) {
    switch (refusal->reason) {
      case RefusalReason::kFull:
        return "the new parent has no room";
      case RefusalReason::kAncestor:
        return kBelowUs;
      case RefusalReason::kUnfed:
        return "the new parent is not receiving the call";
      case RefusalReason::kStale:
      case RefusalReason::kNoSlot:
        return "the new parent gave up the slot";
    }
  }
  switch (reason) {
    case AbortReason::kGrantTimedOut:
      return "the new parent did not answer";
    case AbortReason::kProbeTimedOut:
      return "the probe of the new parent failed";
    case AbortReason::kLeaseEnded:
      return "no media came from the new parent before the lease ended";
    case AbortReason::kTooFarBehind:
      return "the new parent's media is too far behind";
    case AbortReason::kCandidateGone:
      return "the new parent left or restarted";
    default:
      return "another change of parent came first";
  }
}

}  // namespace

void MoveRequest::submit(const Request& request) {
  if (requested_) return around_.answer(request.id, "another move is under way");
  name_wait_.hold(request);
  tick();
}

void MoveRequest::tick() {
  if (const auto named = name_wait_.take()) {
    requested_ = {named->id, named->member, around_.now() + kObstacleWait};
  }
  if (!requested_ || requested_->begun) return;
  if (!requested_->gave_way || around_.now() >= requested_->give_up_at) start_requested();
}

void MoveRequest::shut_down() {
  name_wait_.refuse(kNoLongerInCall);
  if (requested_) answer(kNoLongerInCall);
}

// If two members each ask to move below the other, one must give way.
bool MoveRequest::would_be_crossed_by(MemberId member) const {
  if (!requested_ || requested_->named == kNobody) return false;
  if (requested_->gave_way && !requested_->begun) return false;
  if (member == requested_->named) return !requested_->begun || around_.self() < member;
  const TreeMap map = survey_.map();
  return map.within(map.index_of(requested_->named), map.index_of(member));
}

void MoveRequest::start_requested() {
  const MemberId named = requested_->named;
  const MemberId parent = upstream_.parent();
  const MemberId target =
      named != kNobody || parent == kNobody ? named : seeker_.choose(Urgency::kOptional);
  if (upstream_.is_root()) return answer("the host has no parent");
  if (parent == kNobody) return answer("this peer has no parent to move from");
  if (target == kNobody) return answer("no other parent has room");
  if (target == around_.self()) return answer("a peer cannot be its own parent");
  if (target == parent) return answer(nullptr);
  around_.transport.need_direct(target);
  if (const char* obstacle = passing_obstacle_to(target)) {
    if (around_.now() >= requested_->give_up_at) answer(obstacle);
    return;
  }
  seeker_.move_to(target, Urgency::kOptional);
  requested_->begun = true;
}

// The path to a newcomer may still be being punched, and the map may be a move behind.
const char* MoveRequest::passing_obstacle_to(MemberId target) const {
  if (around_.path_to(target) != Path::kDirect) return "there is no direct path to that member";
  const TreeMap map = survey_.map();
  return map.within(map.index_of(target), map.index_of(around_.self())) ? kBelowUs : nullptr;
}

void MoveRequest::answer(const char* failure) {
  const Requested request = *std::exchange(requested_, std::nullopt);
  if (failure == nullptr && request.named != kNobody) upstream_.pin();
  around_.answer(request.id, failure);
}

void MoveRequest::on_swapped(const Attempt& attempt) {
  if (attempt.planned() && begun()) answer(nullptr);
}

void MoveRequest::on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) {
  if (!attempt.planned() || !begun()) return;
  // The new parent's map may be one move out of date, so the first such refusal is retried. At the
  // commit, the refusal means that this parent has really moved.
  if (refusal != nullptr && refusal->reason == RefusalReason::kAncestor &&
      attempt.phase != Attempt::Phase::kCommitting && !std::exchange(requested_->gave_way, true)) {
    requested_->begun = false;
    requested_->give_up_at = around_.now() + kMapCatchesUpIn;
    return;
  }
  answer(explain(reason, refusal));
}

}  // namespace lanternhall::tree
