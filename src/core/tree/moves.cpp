#include "core/tree/moves.h"

#include <algorithm>

#include "core/tree/planner.h"

namespace lanternhall::tree {
namespace {

constexpr Duration kRetryAfter = 1s;
constexpr Duration kRelayedFor = 3s;

const char* explain(AbortReason reason, const Refusal* refusal) {
  if (refusal != nullptr) {
    switch (refusal->reason) {
      case RefusalReason::kFull:
        return "the new parent has no room";
      case RefusalReason::kAncestor:
        return "the new parent is below this peer in the tree";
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
  Driver& driver = around_.context.driver;
  MemberId target = kNobody;
  if (request.target.empty()) {
    if (upstream_.parent() != kNobody) target = best_other_parent();
  } else if (const Member* member = around_.log.roster().find(request.target)) {
    target = member->id;
  } else {
    driver.notify(Refused{request.id, "no member has that name"});
    return;
  }
  if (std::string why = obstacle_to(target); !why.empty()) {
    driver.notify(Refused{request.id, std::move(why)});
    return;
  }
  named_parent_ = !request.target.empty();
  if (target == upstream_.parent()) {
    upstream_.pin();
    driver.notify(Acked{request.id, std::nullopt});
    return;
  }
  if (const Attempt* advised = handoff_.planned_attempt()) {
    handoff_.abort(advised->generation, AbortReason::kSuperseded);
  }
  if (const Attempt* rescue = handoff_.attempt_at(target)) {
    handoff_.abort(rescue->generation, AbortReason::kSuperseded);
  }
  requested_ = request.id;
  handoff_.begin_move(target);
}

std::string Moves::obstacle_to(MemberId target) const {
  if (upstream_.is_root()) return "the host has no parent";
  if (upstream_.parent() == kNobody) return "this peer has no parent to move from";
  if (requested_) return "another move is under way";
  if (target == kNobody) return "no other parent has room";
  if (target == around_.self()) return "a peer cannot be its own parent";
  if (around_.path_to(target) != Path::kDirect) return "there is no direct path to that member";
  return {};
}

bool Moves::idle() const { return upstream_.parent() != kNobody && handoff_.attempts().empty(); }

bool Moves::usable(MemberId candidate) const {
  return candidate != upstream_.parent() && around_.path_to(candidate) == Path::kDirect &&
         std::none_of(failures_.begin(), failures_.end(),
                      [&](const Failure& failure) { return failure.candidate == candidate; });
}

MemberId Moves::best_other_parent() const {
  const TreeMap map = survey_.map();
  const int best = map.best_parent(map.index_of(around_.self()),
                                   [&](int parent) { return usable(map[parent].id); });
  return best == TreeMap::kNone ? kNobody : map[best].id;
}

void Moves::on(MemberId from, const Advice& advice) {
  if (from != around_.log.host() || advice.id == advice_taken_ || upstream_.pinned() ||
      advice.from != upstream_.parent() || !idle() || !usable(advice.to)) {
    return;
  }
  advice_taken_ = advice.id;
  handoff_.begin_move(advice.to);
}

void Moves::on(MemberId from, const Evict& evict) {
  if (from != upstream_.parent() || evict.generation != upstream_.generation() || !idle()) return;
  MemberId target = kNobody;
  if (evict.closing) {
    // The same seats as if the parent had died, so that siblings do not contend.
    const MemberId root = evict.successor != kNobody ? evict.successor : around_.log.host();
    for (const Candidate& candidate :
         rank_new_parents(survey_.map(), around_.self(), {&from, 1}, root)) {
      if (candidate.has_room && usable(candidate.id)) {
        target = candidate.id;
        break;
      }
    }
  } else {
    target = best_other_parent();
  }
  if (target != kNobody) handoff_.begin_move(target);
}

void Moves::on_swapped(const Attempt& attempt) {
  if (attempt.rescue || !requested_) return;
  if (named_parent_) upstream_.pin();
  around_.context.driver.notify(Acked{*requested_, std::nullopt});
  requested_.reset();
}

void Moves::on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal) {
  if (attempt.rescue) return;
  failures_.push_back({attempt.candidate, around_.now()});
  if (!requested_) return;
  around_.context.driver.notify(Refused{*requested_, explain(reason, refusal)});
  requested_.reset();
}

void Moves::tick() {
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
