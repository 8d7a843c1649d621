#include "core/tree/departure.h"

#include <algorithm>

#include "core/tree/seeker.h"

namespace lanternhall::tree {
namespace {

constexpr int kNone = TreeMap::kNone;

}  // namespace

void Departure::tick(bool retiring, MemberId successor) {
  const bool succeeded = successor != kNobody;
  const bool going = retiring && (succeeded || !upstream_.is_root());
  slots_.set_retiring(going);
  if (!going && !succeeded) return exit_.reset();
  const Time now = around_.now();
  if (!exit_) {
    const Duration extra = retiring ? Duration{} : 4 * around_.round_trip(successor);
    exit_ = Exit{now + kTimeForMoves + extra};
  }
  Exit& exit = *exit_;
  exit.successor = successor;
  if (!succeeded && slots_.active_count() == 0) return;
  around_.alarm.no_later_than(now + kHeartbeatInterval / 2);
  // The heir has taken this peer's slot at its parent. The remaining children go where the plan
  // says, since a rescue would only put them somewhere deep.
  if (!succeeded && upstream_.parent() == kNobody) {
    if (exit.plan && (exit.plan->heir != kNobody || now >= exit.overdue_at)) close_all(*exit.plan);
    return;
  }
  if (!exit.plan || exit.planned_under != upstream_.parent() || !planned_for_all(exit))
    replan(exit);
  if (exit.plan) advise(exit);
}

bool Departure::emptied() const {
  if (!exit_) return false;
  return !exit_->plan || std::ranges::none_of(exit_->plan->moves, [&](const PlannedMove& move) {
    return slots_.feeds(move.child);
  });
}

MemberId Departure::own_adopter() const {
  if (!exit_ || !exit_->plan) return kNobody;
  const std::vector<PlannedMove>& moves = exit_->plan->moves;
  const auto own = std::ranges::find(moves, around_.self(), &PlannedMove::child);
  if (emptied() && own != moves.end()) return own->to;
  const auto ranked = rank_new_parents(present_map(), around_.self(), {}, exit_->successor);
  return ranked.empty() ? kNobody : ranked.front().id;
}

TreeMap Departure::present_map() const {
  TreeMap map = survey_.map();
  const int self = map.index_of(around_.self());
  const auto made = exit_ ? std::span(exit_->made) : std::span<const PlannedMove>();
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
      const auto move = std::ranges::find(made, map[node].id, &PlannedMove::child);
      note(node, move != made.end() ? map.index_of(move->to) : kNone);
    } else if (node != self && around_.call.roster().find(map[node].id) == nullptr &&
               map[node].load == 0) {
      note(node, kNone);  // its last report stays for seconds
    }
  }
  return map;
}

bool Departure::planned_for_all(const Exit& exit) const {
  const Plan& plan = *exit.plan;
  const int self = plan.map.index_of(around_.self());
  return std::ranges::all_of(slots_.slots(), [&](const Slot& slot) {
    const int child = plan.map.index_of(slot.child);
    return slot.state != Slot::State::kActive ||
           (child != kNone && plan.map[child].parent == self) ||
           std::ranges::count(plan.moves, slot.child, &PlannedMove::child) > 0 ||
           around_.now() < exit.advise_at;
  });
}

void Departure::replan(Exit& exit) {
  TreeMap map = present_map();
  const int self = map.index_of(around_.self());
  const int successor = map.index_of(exit.successor);
  exit.planned_under = upstream_.parent();
  if (!upstream_.is_root()) {
    const int present = map[self].trip + map[self].reach;
    const auto spare = static_cast<int>((around_.media.slack() - kSlackKept) / 1ms);
    map.set_longest_playable_trip(
        std::max(present + kMapNoise, std::min(present + spare, map.longest_playable_trip())));
    exit.plan = plan_departure(map, self);
  } else if (successor != kNone && map.root() == self) {
    exit.plan = plan_replacement(map, self, successor, !slots_.retiring());
  }
  if (exit.plan) {
    exit.made.insert(exit.made.begin(), exit.plan->moves.begin(), exit.plan->moves.end());
  }
  if (exit.made.size() > kMaxMembers) exit.made.resize(kMaxMembers);
}

// A parent is ready once its own feed no longer comes through this peer.
bool Departure::is_ready(const Plan& plan, const PlannedMove& move) const {
  const TreeMap& next = plan.map;
  int node = next.index_of(move.to);
  for (int steps = 0; node != kNone && steps < next.size(); ++steps, node = next[node].parent) {
    const bool successor = upstream_.is_root() && node == next.root();
    if (!successor && (slots_.feeds(next[node].id) || next[node].id == plan.heir)) return false;
  }
  return true;
}

// Children move as their new parents become ready. Those that are to go below the heir can only
// book their slots. These open last of all, when the heir has taken this peer's slot.
void Departure::advise(Exit& exit) {
  const Plan& plan = *exit.plan;
  const bool overdue = around_.now() >= exit.overdue_at;
  const TreeMap& next = plan.map;
  const int heir = next.index_of(plan.heir);
  const bool due = around_.now() >= exit.advise_at;
  if (due) exit.advise_at = around_.now() + 2 * kHeartbeatInterval;
  bool all_stand_by = true;
  for (const Slot& slot : slots_.slots()) {
    const auto move = std::ranges::find(plan.moves, slot.child, &PlannedMove::child);
    const bool placed = move != plan.moves.end();
    if (slot.state != Slot::State::kActive || slot.child == plan.heir ||
        !(placed || slots_.retiring())) {
      continue;
    }
    all_stand_by &= slot.standing_by;
    const MemberId to = placed ? move->to : kNobody;
    const bool books = overdue || (heir != kNone && next.within(next.index_of(to), heir));
    if (due && (books || !placed || is_ready(plan, *move))) {
      around_.send(slot.child,
                   Advice{around_.self(), to, books ? Advice::kBook : Advice::kPressed});
    }
  }
  if (upstream_.is_root()) return;
  if (heir != kNone && due && (all_stand_by || overdue)) {
    around_.send(plan.heir, Advice{around_.self(), upstream_.parent(), Advice::kBook});
  }
  if (all_stand_by && (heir == kNone || around_.now() >= exit.overdue_at + media::kPlayable)) {
    close_all(plan);
  }
}

void Departure::close_all(const Plan& plan) {
  slots_.close_all([&](MemberId child) {
    const auto move = std::ranges::find(plan.moves, child, &PlannedMove::child);
    return move != plan.moves.end() ? move->to : kNobody;
  });
}

}  // namespace lanternhall::tree
