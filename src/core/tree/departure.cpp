#include "core/tree/departure.h"

#include <algorithm>

#include "core/tree/seeker.h"

namespace lanternhall::tree {
namespace {

constexpr int kNone = TreeMap::kNone;
// By then the children have tried moving and the host, and have reserved seats of their own choice.
constexpr Duration kStuckAfter = 1500ms;

// Video is given up only for a seat that would be in time. No child is sent `above`, where it would
// take the relay's slot too soon.
int choose_seat(const TreeMap& map, int child, int above, int longest_trip) {
  const auto allowed = [&](int parent) { return parent != above; };
  const auto in_time = [&](int parent) {
    return allowed(parent) && map.trip_under(parent, child) + map[child].reach <= longest_trip;
  };
  int seat = map.best_parent(child, in_time);
  if (seat == kNone) seat = map.earliest_parent(child, in_time);
  if (seat == kNone) seat = map.best_parent(child, allowed);
  return seat != kNone ? seat : map.earliest_parent(child, allowed);
}

}  // namespace

Bequest plan_bequest(TreeMap map, MemberId relay, MemberId parent,
                     std::span<const MemberId> children, Duration spare) {
  Bequest best{.heir = children.empty() ? kNobody : children.front()};
  const int above = map.index_of(parent);
  if (above == kNone) return best;
  const int self = map.index_of(relay);
  const int present = map[self].trip + map[self].reach;
  const int longest_trip =
      std::max(present + kMapNoise,
               std::min(present + static_cast<int>(spare / 1ms), map.longest_playable_trip()));
  std::vector<int> orphans;
  for (const MemberId child : children) {
    if (const int node = map.index_of(child); node != kNone) orphans.push_back(node);
  }
  for (const int orphan : orphans) map.move(orphan, kNone);
  map.move(self, kNone);
  map.remove(self);
  std::ranges::sort(orphans, std::greater{}, [&](int node) {
    return std::tuple(map[node].reach, map[node].weight, map[node].id);
  });

  std::vector<int> heirs = orphans;
  std::erase_if(heirs, [&](int heir) { return !map.may_adopt(above, heir); });
  if (heirs.empty() && !orphans.empty()) heirs.push_back(kNone);

  std::optional<std::tuple<int, int, int>> best_score;
  for (const int heir : heirs) {
    TreeMap after = map;
    Bequest plan;
    if (heir != kNone) {
      after.move(heir, above);
      plan.heir = map[heir].id;
    }
    int unseated = 0;
    for (const int orphan : orphans) {
      if (orphan == heir) continue;
      const int seat = choose_seat(after, orphan, above, longest_trip);
      if (seat == kNone) {
        unseated += map[orphan].weight;
        continue;
      }
      after.move(orphan, seat);
      plan.seats.push_back({map[orphan].id, relay, map[seat].id});
    }
    const std::tuple score(unseated, after.late_count(), after.total_cost());
    if (!best_score || score < *best_score) {
      best_score = score;
      best = std::move(plan);
    }
  }
  return best;
}

void Departure::tick(bool leaving) {
  if (leaving != slots_.retiring()) {
    slots_.set_retiring(leaving);
    slots_.evacuate({});
    stuck_at_ = around_.now() + kStuckAfter;
    children_.clear();
    slot_offered_ = false;
  }
  if (!leaving) return;
  const MemberId parent = upstream_.parent();
  const bool stuck = around_.now() >= stuck_at_;
  if (parent == kNobody) {
    // The slot above has been taken over, and a rescue would only take the others somewhere deep.
    if (slot_offered_ || stuck) slots_.close_all();
    return;
  }

  std::vector<MemberId> children;
  for (const Slot& slot : slots_.slots()) {
    if (slot.state == Slot::State::kActive) children.push_back(slot.child);
  }
  if (children.empty()) return;
  if (children != children_ || parent != parent_) {
    children_ = std::move(children);
    parent_ = parent;
    plan_ = plan_bequest(survey_.map(), around_.self(), parent, children_,
                         around_.media.slack() - kSlackKept);
  }
  // With no heir to end the feed, the reserved seats open only when this peer does so itself.
  if (plan_.heir == kNobody && others_stand_by()) return slots_.close_all();
  slot_offered_ = plan_.heir != kNobody && (stuck || others_stand_by());
  std::vector<PlannedMove> seats = plan_.seats;
  if (slot_offered_) seats.push_back({plan_.heir, around_.self(), parent});
  slots_.evacuate({.moves = std::move(seats)});
}

bool Departure::others_stand_by() const {
  return std::ranges::all_of(slots_.slots(), [&](const Slot& slot) {
    return slot.state != Slot::State::kActive || slot.child == plan_.heir || slot.standing_by;
  });
}

}  // namespace lanternhall::tree
