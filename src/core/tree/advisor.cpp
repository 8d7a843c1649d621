#include "core/tree/advisor.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

// Long enough for the slots given up in one round to drain before the next.
constexpr Duration kRoundPause = kDrain + 4 * kHeartbeatInterval;
// For this long, a member is not advised to move to a parent that it has just left or has failed to
// reach. That would be flapping.
constexpr Duration kShunFor = 11 * kReportInterval;
// A member that is alive has reported by then, and an orphan has settled.
constexpr Duration kReportDue = 3 * kReportInterval / 2;
// Once nobody has come or gone for this long, what still changes on the map is mostly noise. A move
// must then relieve an overloaded parent, cure late audio, or help a whole subtree.
constexpr Duration kSettlingTime = 8 * kReportInterval;
constexpr int kSettledMoveCost = 4 * kMoveCost;
// Moves are rationed. Each member adds this many to the ration, and no more than that can be saved
// up for each.
constexpr double kMovesPerMember = 2;
constexpr double kMovesPerMemberHour = 6;

// A tree that is sorted by uplink, so that pictures need not be thinned, takes more moves to build.
double moves_per_member(const TreeMap& map) { return kMovesPerMember * (map.layered() ? 2 : 1); }

}  // namespace

void Advisor::on_became_root() {
  pending_.clear();
  edges_.clear();
  ration_ = 0;
  planned_at_ = around_.now();
  run_at_ = around_.now() + kReportDue;
}

void Advisor::tick() {
  if (around_.now() < run_at_) return;
  if (pending_.empty() && survey_.version() == planned_for_ &&
      around_.now() - planned_at_ < 4 * kReportInterval) {
    return;
  }
  const TreeMap map = survey_.map();
  note_changes(map);
  const bool in_round = !pending_.empty();
  if (!in_round && !newly_emptying(map)) plan(map);
  follow_up(map);
  run_at_ = around_.now() + (pending_.empty() ? kRoundPause : kRoundPause / 3);
}

void Advisor::note_changes(const TreeMap& map) {
  std::erase_if(shunned_, [&](const Shunned& entry) { return around_.now() >= entry.until; });
  const auto gone = [&](const Edge& edge) { return map.index_of(edge.child) == TreeMap::kNone; };
  if (std::erase_if(edges_, gone) > 0) settled_at_ = around_.now() + kSettlingTime;
  for (int node = 0; node < map.size(); ++node) {
    if (map[node].parent == TreeMap::kNone) continue;
    const Edge now{map[node].id, map[map[node].parent].id, survey_.pinned(map[node].id)};
    const auto known = std::find_if(edges_.begin(), edges_.end(),
                                    [&](const Edge& edge) { return edge.child == now.child; });
    const bool arrived = known == edges_.end();
    if (arrived || (known->pinned && !now.pinned)) settled_at_ = around_.now() + kSettlingTime;
    if (arrived) {
      edges_.push_back(now);
      ration_ += moves_per_member(map);
      continue;
    }
    if (known->parent != now.parent) {
      shunned_.push_back({now.child, known->parent, around_.now() + kShunFor});
    }
    *known = now;
  }
}

// A relay that has just lost all its room is giving its children away by itself. Advice that is
// based on this map would conflict with their moves.
bool Advisor::newly_emptying(const TreeMap& map) {
  const std::vector<MemberId> known = std::exchange(emptying_, {});
  for (int node = 0; node < map.size(); ++node) {
    if (map[node].most == 0 && map[node].load > 0) emptying_.push_back(map[node].id);
  }
  return std::ranges::any_of(emptying_,
                             [&](MemberId id) { return std::ranges::count(known, id) == 0; });
}

void Advisor::plan(const TreeMap& map) {
  const double hours = to_seconds(around_.now() - planned_at_) / 3600;
  ration_ = std::min(ration_ + hours * kMovesPerMemberHour * map.size(),
                     moves_per_member(map) * map.size());
  planned_for_ = survey_.version();
  planned_at_ = around_.now();
  bool any_dark = false;
  for (int node = 0; node < map.size(); ++node) any_dark = any_dark || map[node].dark;
  if (ration_ < 1 && !any_dark) return;
  const MoveFilter filter = [this](MemberId child, MemberId parent) {
    return allowed(child, parent);
  };
  const int move_cost = around_.now() < settled_at_ ? kMoveCost : kSettledMoveCost;
  for (const PlannedMove& move : plan_improvements(map, filter, move_cost, ++rounds_)) {
    // Like any repair, a move that brings video back is not rationed.
    const bool repairs = map[map.index_of(move.child)].dark && !map[map.index_of(move.to)].dark;
    if (!repairs && ration_ < 1) continue;
    ration_ -= repairs ? 0 : 1;
    pending_.push_back({move, around_.now()});
  }
}

void Advisor::follow_up(const TreeMap& map) {
  std::erase_if(pending_, [&](const Pending& pending) {
    const auto& [child, from, to] = pending.move;
    const int node = map.index_of(child);
    if (node == TreeMap::kNone || map[node].parent != map.index_of(from)) return true;
    if (around_.now() < pending.advised_at + kReportDue + 6 * around_.round_trip(child))
      return false;
    shunned_.push_back({child, to, around_.now() + kShunFor});
    return true;
  });
  for (const auto& [move, advised_at] : pending_) {
    if (around_.now() - advised_at < kRoundPause / 2)
      around_.transport.introduce(move.to, move.child);
    around_.send(move.child, Advice{move.from, move.to});
  }
}

// A move lasts for the advice, three round trips, its easing and a report. It counts as under way
// until then.
bool Advisor::moves_under_way() const {
  return std::ranges::any_of(pending_, [&](const Pending& pending) {
    const auto& [child, from, to] = pending.move;
    return survey_.parent_of(child) == from &&
           around_.now() < pending.advised_at + media::kPlayable + 4 * around_.round_trip(child);
  });
}

bool Advisor::allowed(MemberId child, MemberId parent) const {
  if (survey_.pinned(child)) return false;
  const Contact* contact = around_.transport.find(parent);
  if (contact != nullptr && around_.now() - contact->last_heard > kReportDue) return false;
  return std::none_of(shunned_.begin(), shunned_.end(), [&](const Shunned& entry) {
    return entry.child == child && entry.parent == parent;
  });
}

}  // namespace lanternhall::tree
