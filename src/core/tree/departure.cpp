#include "core/tree/departure.h"

#include <algorithm>

#include "core/tree/seeker.h"

namespace lanternhall::tree {
namespace {

constexpr int kNone = TreeMap::kNone;
// For moves with their easing. A peer that is leaving is gone two seconds after it says so.
constexpr Duration kTimeForMoves = 3 * media::kPlayable;
// From when an old root learns that its successor reigns. Two roots must be one within 3 s, and the
// steps of a planned exit have timeouts that add up to far more.
constexpr Duration kYieldsAfter = 2100ms;
constexpr Duration kStopsAfter = 2700ms;

}  // namespace

void Departure::tick(bool retiring) {
  const bool succeeded = upstream_.is_root() && survey_.successor() != kNobody &&
                         upstream_.rival() == survey_.successor();
  const bool going = retiring && (succeeded || !upstream_.is_root());
  slots_.set_retiring(going);
  succeeded_at_ = succeeded ? std::min(succeeded_at_, around_.now()) : kNever;
  if (!going && !succeeded) {
    plan_.reset();
    made_.clear();
    overdue_at_ = kNever;
    moving_ = false;
    return;
  }
  const Time now = around_.now();
  if (succeeded && now - succeeded_at_ >= kStopsAfter) {
    around_.run_soon();
    return upstream_.leave_root();
  }
  if (succeeded && now - succeeded_at_ >= kYieldsAfter) {
    upstream_.yield();
    // A move with no echo yet only keeps the search from asking its candidate. Any other is easing.
    const Attempt* move = handoff_.planned_attempt();
    if (move != nullptr && !move->most_lag) {
      handoff_.abort(move->generation, AbortReason::kSuperseded);
    }
  }
  const Duration extra = retiring ? Duration{} : 4 * around_.round_trip(survey_.successor());
  overdue_at_ = std::min(overdue_at_, now + kTimeForMoves + extra);
  if (!succeeded && slots_.active_count() == 0) return;
  around_.alarm.no_later_than(now + kHeartbeatInterval / 2);
  // The heir has the slot above. A rescue would only take the others somewhere deep.
  if (!succeeded && upstream_.parent() == kNobody) {
    if (plan_ && (plan_->heir != kNobody || now >= overdue_at_)) close_all();
    return;
  }
  if (!plan_ || planned_under_ != upstream_.parent() || !planned_for_all()) replan();
  if (!plan_) return succeeded ? upstream_.yield() : void();
  advise(now >= overdue_at_);
  if (succeeded) leave_root(now >= overdue_at_);
}

TreeMap Departure::present_map() const {
  TreeMap map = survey_.map();
  const int self = map.index_of(around_.self());
  const auto note = [&](int child, int parent) {
    if (child == kNone || map[child].parent == parent) return;
    if (parent != kNone && map.within(parent, child)) map.move(parent, map[child].parent);
    map.move(child, parent);
  };
  if (!upstream_.is_root()) note(self, map.index_of(upstream_.parent()));
  for (int node = 0; node < map.size(); ++node) {
    if (slots_.feeds(map[node].id)) {
      note(node, self);
    } else if (map[node].parent == self) {
      const auto move = std::ranges::find(made_, map[node].id, &PlannedMove::child);
      note(node, move != made_.end() ? map.index_of(move->to) : kNone);
    } else if (node != self && around_.log.roster().find(map[node].id) == nullptr &&
               map[node].load == 0) {
      note(node, kNone);  // its last report stays for seconds
    }
  }
  return map;
}

bool Departure::planned_for_all() const {
  const int self = plan_->map.index_of(around_.self());
  return std::ranges::all_of(slots_.slots(), [&](const Slot& slot) {
    const int child = plan_->map.index_of(slot.child);
    return slot.state != Slot::State::kActive ||
           (child != kNone && plan_->map[child].parent == self) ||
           std::ranges::count(plan_->moves, slot.child, &PlannedMove::child) > 0 ||
           around_.now() < advise_at_;
  });
}

void Departure::replan() {
  TreeMap map = present_map();
  const int self = map.index_of(around_.self());
  const int successor = map.index_of(survey_.successor());
  planned_under_ = upstream_.parent();
  if (!upstream_.is_root()) {
    const int present = map[self].trip + map[self].reach;
    const auto spare = static_cast<int>((around_.media.slack() - kSlackKept) / 1ms);
    map.set_longest_playable_trip(
        std::max(present + kMapNoise, std::min(present + spare, map.longest_playable_trip())));
    plan_ = plan_departure(map, self);
  } else if (successor != kNone && map.root() == self) {
    plan_ = plan_replacement(map, self, successor, !slots_.retiring());
  }
  if (plan_) made_.insert(made_.begin(), plan_->moves.begin(), plan_->moves.end());
  if (made_.size() > kMaxMembers) made_.resize(kMaxMembers);
}

// A parent is ready once its own feed no longer comes through this peer.
bool Departure::is_ready(const TreeMap& next, const PlannedMove& move) const {
  int node = next.index_of(move.to);
  for (int steps = 0; node != kNone && steps < next.size(); ++steps, node = next[node].parent) {
    const bool successor = upstream_.is_root() && node == next.root();
    if (!successor && (slots_.feeds(next[node].id) || next[node].id == plan_->heir)) return false;
  }
  return true;
}

// Children move as their parents get ready. Those that are to go below the heir can only reserve
// their slots, which open when the heir has taken this peer's, last of all.
void Departure::advise(bool overdue) {
  const TreeMap& next = plan_->map;
  const int heir = next.index_of(plan_->heir);
  const bool due = around_.now() >= advise_at_;
  if (due) advise_at_ = around_.now() + 2 * kHeartbeatInterval;
  bool all_stand_by = true;
  for (const Slot& slot : slots_.slots()) {
    const auto move = std::ranges::find(plan_->moves, slot.child, &PlannedMove::child);
    const bool placed = move != plan_->moves.end();
    if (slot.state != Slot::State::kActive || slot.child == plan_->heir ||
        !(placed || slots_.retiring())) {
      continue;
    }
    all_stand_by &= slot.standing_by;
    const MemberId to = placed ? move->to : kNobody;
    const bool reserves = overdue || (heir != kNone && next.within(next.index_of(to), heir));
    if (due && (reserves || !placed || is_ready(next, *move))) {
      around_.send(slot.child,
                   Advice{around_.self(), to, reserves ? Advice::kReserve : Advice::kPressed});
    }
  }
  if (upstream_.is_root()) return;
  if (heir != kNone && due && (all_stand_by || overdue)) {
    around_.send(plan_->heir, Advice{around_.self(), upstream_.parent(), Advice::kReserve});
  }
  if (all_stand_by && (heir == kNone || around_.now() >= overdue_at_ + media::kPlayable)) {
    close_all();
  }
}

// The old root goes last, since those who stay below it fall behind with it. If its move fails, it
// looks for a parent as any root does that has lost to another.
void Departure::leave_root(bool overdue) {
  if (upstream_.yielding() || !handoff_.attempts().empty()) return;
  if (moving_) return upstream_.yield();
  const bool emptied = std::ranges::none_of(
      plan_->moves, [&](const PlannedMove& move) { return slots_.feeds(move.child); });
  if (!emptied && !overdue) return;
  moving_ = true;
  const auto own = std::ranges::find(plan_->moves, around_.self(), &PlannedMove::child);
  if (emptied && own != plan_->moves.end()) return handoff_.begin_move(own->to, true);
  const auto ranked = rank_new_parents(present_map(), around_.self(), {}, survey_.successor());
  if (!ranked.empty()) handoff_.begin_move(ranked.front().id, true);
}

void Departure::close_all() {
  slots_.close_all([&](MemberId child) {
    const auto move = std::ranges::find(plan_->moves, child, &PlannedMove::child);
    return move != plan_->moves.end() ? move->to : kNobody;
  });
}

}  // namespace lanternhall::tree
