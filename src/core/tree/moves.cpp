#include "core/tree/moves.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

constexpr Duration kRetryAfter = 1s;
constexpr Duration kRelayedFor = 3s;
constexpr Duration kObstacleWait = 1500ms;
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

void Moves::submit(const Request& request) {
  if (requested_) return around_.answer(request.id, "another move is under way");
  name_wait_.hold(request);
  advance_request();
}

void Moves::advance_request() {
  if (const auto named = name_wait_.take()) {
    requested_ = {named->id, named->member, around_.now() + kObstacleWait};
  }
  if (requested_ && !requested_->begun) start_requested();
}

void Moves::start_requested() {
  const MemberId named = requested_->named;
  const MemberId parent = upstream_.parent();
  const MemberId target = named != kNobody || parent == kNobody ? named : best_seat();
  if (upstream_.is_root()) return answer("the host has no parent");
  if (parent == kNobody) return answer("this peer has no parent to move from");
  if (target == kNobody) return answer("no other parent has room");
  if (target == around_.self()) return answer("a peer cannot be its own parent");
  if (target == parent) return answer(nullptr);
  if (const char* obstacle = passing_obstacle_to(target)) {
    if (around_.now() >= requested_->give_up_at) answer(obstacle);
    return;
  }
  if (const Attempt* advised = handoff_.planned_attempt()) {
    handoff_.abort(advised->generation, AbortReason::kSuperseded);
  }
  if (const Attempt* rescue = handoff_.attempt_at(target)) {
    handoff_.abort(rescue->generation, AbortReason::kSuperseded);
  }
  requested_->begun = true;
  handoff_.begin_move(target);
}

// The path to a newcomer may still be being punched, and the map may be a move behind.
const char* Moves::passing_obstacle_to(MemberId target) const {
  if (around_.path_to(target) != Path::kDirect) return "there is no direct path to that member";
  const TreeMap map = survey_.map();
  return map.within(map.index_of(target), map.index_of(around_.self())) ? kBelowUs : nullptr;
}

void Moves::answer(const char* failure) {
  const Requested request = *std::exchange(requested_, std::nullopt);
  if (failure == nullptr && request.named != kNobody) upstream_.pin();
  around_.answer(request.id, failure);
}

bool Moves::idle() const { return upstream_.parent() != kNobody && handoff_.attempts().empty(); }

bool Moves::failed_lately(MemberId candidate) const {
  return std::ranges::count(failures_, candidate, &Failure::candidate) > 0;
}

bool Moves::reservation_failed(MemberId candidate) const {
  return std::ranges::any_of(failures_, [&](const Failure& failure) {
    return failure.candidate == candidate && failure.reservation;
  });
}

bool Moves::usable(MemberId candidate) const {
  return candidate != upstream_.parent() && around_.path_to(candidate) == Path::kDirect &&
         !failed_lately(candidate);
}

// The map knows the added hops, but only a measurement knows how late the speakers already are.
bool Moves::can_afford(const TreeMap& map, int trip) const {
  const int self = map.index_of(around_.self());
  if (!map.attached(self)) return true;
  const Duration added = 1ms * (trip - map[self].trip);
  return added <= std::max(around_.media.slack() - kSlackKept, Duration{});
}

// The host has planned the next tree on the seats and depths that there are.
MemberId Moves::best_other_parent() const {
  return survey_.successor() == kNobody ? best_seat() : kNobody;
}

MemberId Moves::best_seat() const {
  const TreeMap map = survey_.map();
  const int self = map.index_of(around_.self());
  const int best = map.best_parent(self, [&](int parent) {
    return usable(map[parent].id) && map.keeps_time(parent, self) &&
           can_afford(map, map.trip_under(parent, self));
  });
  return best == TreeMap::kNone ? kNobody : map[best].id;
}

void Moves::on(MemberId from, const Advice& advice) {
  const bool pinned = upstream_.pinned() && survey_.successor() != around_.self();
  if (from != upstream_.root() || advice.id == advice_taken_ || pinned ||
      advice.from != upstream_.parent() || !idle() || !usable(advice.to)) {
    return;
  }
  const TreeMap map = survey_.map();
  const int to = map.index_of(advice.to);
  if (to != TreeMap::kNone && !can_afford(map, map.trip_under(to, map.index_of(around_.self()))))
    return;
  advice_taken_ = advice.id;
  handoff_.begin_move(advice.to);
}

void Moves::on_swapped(const Attempt& attempt) {
  if (!attempt.rescue && requested_ && requested_->begun) answer(nullptr);
}

void Moves::on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) {
  const bool reservation = attempt.rescue && attempt.rescue->for_next_epoch;
  if (attempt.rescue && !reservation) return;
  failures_.push_back({attempt.candidate, around_.now(), reservation});
  if (!reservation && requested_ && requested_->begun) answer(explain(reason, refusal));
}

void Moves::tick() {
  advance_request();
  const Time now = around_.now();
  std::erase_if(failures_, [&](const Failure& failure) { return now - failure.at > kRetryAfter; });
  // A relayed edge spends a third member's uplink, which no slot accounts for.
  if (around_.path_to(upstream_.parent()) != Path::kRelayed) {
    direct_at_ = now;
  } else if (now - direct_at_ > kRelayedFor && idle()) {
    direct_at_ = now;
    if (const MemberId target = best_other_parent(); target != kNobody) handoff_.begin_move(target);
  }
}

}  // namespace lanternhall::tree
