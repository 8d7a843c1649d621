#include "core/tree/planning/planner.h"

#include <algorithm>
#include <numeric>

namespace lanternhall::tree {
namespace {

constexpr int kNone = TreeMap::kNone;
constexpr int kStruckDomainCost = 150;
// The cost of moving a member away from a parent that it chose. Only another member's audio is
// worth more.
constexpr int kBrokenChoiceCost = kUnplayableCost - kNoVideoCost;
// How many of the best relays may push a weaker member out of a slot nearer the root.
constexpr std::array kPromotionCounts{0, 1, 3, 8};
// Where pictures can be thinned, half of the members may be relays.
constexpr std::array kLayeredPromotionCounts{0, 1, 3, 8, 20};
// Placing one member means pricing every other as its parent. A plan must take far less time than a
// parent may stay silent, so in a large call it considers only this many pairs at a time.
constexpr int kMostPairs = 8000;

int most_placed(const TreeMap& map) { return kMostPairs / std::max(map.size(), 1); }

std::vector<int> all_nodes(const TreeMap& map) {
  std::vector<int> nodes(map.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

void sort_heaviest_first(std::vector<int>& nodes, const TreeMap& map) {
  std::ranges::sort(nodes, {}, [&](int node) {
    return std::tuple(-map[node].weight, -map[node].most, map[node].id);
  });
}

int best_parent(const TreeMap& map, int child, const auto& allowed) {
  int best = kNone;
  int least = 0;
  for (int parent = 0; parent < map.size(); ++parent) {
    if (!map.attached(parent) || parent == map[child].parent) continue;
    const int cost = map.cost(parent, child);
    if ((best == kNone || cost < least) && map.may_adopt(parent, child) && allowed(parent)) {
      std::tie(best, least) = std::tie(parent, cost);
    }
  }
  return best;
}

void place(TreeMap& map, std::span<const int> orphans, const auto& allowed) {
  for (const int orphan : orphans) map.move(orphan, best_parent(map, orphan, allowed));
}

Plan compare(const TreeMap& before, TreeMap after, int move_cost = kMoveCost) {
  Plan plan{std::move(after)};
  const auto id = [&](int node) { return node == kNone ? kNobody : before[node].id; };
  for (int node = 0; node < before.size(); ++node) {
    const int to = plan.map[node].parent;
    if (to != before[node].parent && to != kNone) {
      plan.moves.push_back({id(node), id(before[node].parent), id(to)});
    }
  }
  plan.cost = plan.map.total_cost() + move_cost * static_cast<int>(plan.moves.size());
  return plan;
}

// Lower is better. Among equals, the one already nearer the root.
std::tuple<int, int, MemberId> merit(const TreeMap& map, int node) {
  constexpr int kPerSlot = 6;
  return {(map.relay_cost(node) + kPerSlot * (UINT8_MAX - map[node].comfortable)) / (2 * kPerSlot),
          map[node].delay, map[node].id};
}

// If there are more than `most` members, they take turns. In every other round those without video
// go first, and then those whose subtrees lose the most time.
std::vector<int> movers_in(const TreeMap& map, int most, uint32_t round) {
  const auto slices = static_cast<uint32_t>((map.size() - 1) / most + 1);
  std::vector<int> nodes = all_nodes(map);
  std::erase_if(nodes, [&](int node) {
    return !map.attached(node) || node == map.root() || node == map.backup();
  });
  const bool by_need = round % 2 == 1;
  std::ranges::stable_sort(nodes, {}, [&](int node) {
    const uint32_t wait = (node + round / 2) % slices;
    return std::tuple(!map[node].dark || !by_need,
                      by_need && slices > 1 ? -map[node].delay * map[node].weight : 0, wait);
  });
  nodes.resize(std::min<size_t>(nodes.size(), most));
  return nodes;
}

// Plans optional moves. Each goes only to a slot that has video and delivers audio in time.
class Rearrangement {
 public:
  Rearrangement(const TreeMap& map, const MoveFilter& allowed, int move_cost,
                std::vector<int> nodes, int promotions)
      : map_(map), allowed_(allowed), move_cost_(move_cost), promoted_(map.size()) {
    if (map_.backup() != kNone && map_.attached(map_.backup())) promote(map_.backup());
    std::ranges::sort(nodes, {}, [&](int node) { return merit(map_, node); });
    for (int i = 0; i < promotions && i < std::ssize(nodes); ++i) promote(nodes[i]);
    sort_heaviest_first(nodes, map_);
    for (const int node : nodes) improve(node);
    for (const int node : nodes) relieve(node);
  }

  const TreeMap& map() const { return map_; }

 private:
  bool allowed(int child, int parent) const { return allowed_(map_[child].id, map_[parent].id); }
  int other_parent(int child) const {
    return best_parent(map_, child, [&](int parent) {
      return map_.has_room(parent) && map_.keeps_time(parent, child) && allowed(child, parent);
    });
  }

  void improve(int node) {
    const int parent = other_parent(node);
    if (parent == kNone) return;
    const int gain = map_.cost(map_[node].parent, node) - map_.cost(parent, node);
    if (gain > kMapNoise && gain * map_[node].weight > move_cost_) map_.move(node, parent);
  }

  void promote(int node) {
    improve(node);
    displace_for(node, [&](int parent) {
      return map_[parent].delay + kMapNoise <= map_[map_[node].parent].delay;
    });
  }

  // A child behind a hard NAT may have no video while those who could go anywhere fill the few
  // parents that it can reach.
  void relieve(int node) {
    const auto carries_all = [&](int parent) { return map_[parent].load <= map_[parent].most; };
    if (!map_[node].dark || carries_all(map_[node].parent)) return;
    const TreeMap before = map_;
    displace_for(node, carries_all);
    if (map_.total_cost() >= before.total_cost()) map_ = before;
  }

  // Gives the node the slot of the least useful member nearest the root.
  void displace_for(int node, const auto& wanted) {
    promoted_[node] = true;
    std::vector<int> others = all_nodes(map_);
    std::erase_if(others, [&](int other) {
      const int parent = map_[other].parent;
      return promoted_[other] || parent == kNone || !map_.attached(other) || !wanted(parent) ||
             map_.within(node, other) || !map_.may_adopt(parent, node) || !allowed(node, parent);
    });
    if (others.empty()) return;
    const int victim = std::ranges::min(others, {}, [&](int other) {
      return std::tuple(map_[other].profile.nat == Nat::kSymmetric, map_[map_[other].parent].delay,
                        map_[other].weight, -std::get<0>(merit(map_, other)));
    });
    // The victim moves first, so it cannot count on the slot that the node gives up.
    const int refuge = other_parent(victim);
    if (refuge == kNone) return;
    const int came_from = map_[node].parent;
    map_.move(node, map_[victim].parent);
    const int better = other_parent(victim);
    map_.move(victim, better != kNone && better != came_from ? better : refuge);
  }

  TreeMap map_;
  const MoveFilter& allowed_;
  int move_cost_;
  std::vector<bool> promoted_;
};

int longest_delay(const TreeMap& map) {
  int longest = 0;
  for (int node = 0; node < map.size(); ++node) longest = std::max(longest, map[node].delay);
  return longest;
}

// A slot that a move gives up is still draining, so it is not offered to another member in the same
// round.
std::vector<PlannedMove> first_round(const TreeMap& map, const Plan& plan) {
  std::vector<PlannedMove> moves;
  std::vector<int> arrivals(map.size());
  const int tolerable = std::max(longest_delay(map), longest_delay(plan.map)) + 2 * kMoveCost;
  TreeMap after = map;
  for (const PlannedMove& move : plan.moves) {
    const int node = map.index_of(move.child);
    const int to = map.index_of(move.to);
    if (map[to].load + arrivals[to] >= map[to].most || map.within(to, node) ||
        after.within(to, node) || !after.keeps_time(to, node)) {
      continue;
    }
    // Nobody moves under a parent that has yet to move up itself, except to make way for it.
    const bool makes_way = std::ranges::count(plan.moves, move.from, &PlannedMove::to) > 0;
    if (map[to].delay > plan.map[to].delay + kMoveCost && !makes_way) continue;
    after.move(node, to);
    // Moves that each add a hop or two can chain into a path too long to play.
    if (!moves.empty() && longest_delay(after) > tolerable) {
      after.move(node, map[node].parent);
      continue;
    }
    ++arrivals[to];
    moves.push_back(move);
  }
  return moves;
}

}  // namespace

std::vector<Candidate> rank_new_parents(TreeMap map, MemberId self_id,
                                        std::span<const MemberId> gone, MemberId root) {
  const int self = map.index_of(self_id);
  const int next_root = map.index_of(root);
  const auto is_gone = [&](int node) { return std::ranges::count(gone, map[node].id) > 0; };
  std::vector<int> lost = all_nodes(map);
  std::erase_if(lost, [&](int node) {
    return !is_gone(node) && (node != map.root() || node == next_root || node == self);
  });
  std::vector<int> orphans = all_nodes(map);
  std::erase_if(orphans, [&](int node) {
    const bool cut = map[node].orphaned || std::ranges::count(lost, map[node].parent) > 0;
    return node != self && (!cut || node == next_root || is_gone(node));
  });
  for (const int node : lost) map.remove(node);
  map.make_root(next_root);
  map.move(self, kNone);
  sort_heaviest_first(orphans, map);
  place(map, {orphans.begin(), std::ranges::find(orphans, self)},
        [&](int parent) { return !is_gone(parent); });

  std::vector<std::tuple<bool, bool, int, int>> order;
  for (int node = 0; node < map.size(); ++node) {
    if (is_gone(node) || !map.may_adopt(node, self)) continue;
    // Two lost members in one failure domain suggest that the whole domain is down.
    const bool struck = std::ranges::count_if(lost, [&](int other) {
                          return is_gone(other) && map[other].domain == map[node].domain;
                        }) >= 2;
    // The map may be wrong about lateness, which the asker will measure anyway. So having video
    // ranks first.
    order.emplace_back(!map.attached(node), !map.has_video_for_another(node),
                       map.cost(node, self) + (struck ? kStruckDomainCost : 0), node);
  }
  std::ranges::sort(order);
  // Layered pictures can be thinned to make room, so a full parent is better than one that is too
  // deep.
  if (map.layered()) {
    std::stable_partition(order.begin(), order.end(), [&](const auto& ranked) {
      const int node = std::get<3>(ranked);
      return map.attached(node) && map.has_slot(node) && map.keeps_time(node, self);
    });
  }
  std::vector<Candidate> candidates;
  for (const auto& [detached, full, cost, node] : order) {
    candidates.push_back({.id = map[node].id, .has_room = !full});
    if (!detached) candidates.back().trip = map.trip_under(node, self);
  }
  return candidates;
}

int plan_arrival(const TreeMap& map, int newcomer, int except) {
  return best_parent(map, newcomer,
                     [&](int parent) { return parent != except && map.has_slot(parent); });
}

Plan plan_replacement(const TreeMap& map, int member, int heir, bool stays) {
  TreeMap next = map;
  std::vector<int> orphans = map.children(member);
  std::erase(orphans, heir);
  for (const int orphan : orphans) next.move(orphan, kNone);
  if (member == map.root()) {
    next.make_root(heir);
    // If the map already puts someone past the deadline, it may be wrong. So any place that is no
    // later than the present one counts as in time.
    next.set_longest_playable_trip(
        std::max(next.longest_playable_trip(), map[member].reach + kMapNoise));
  } else if (heir != kNone) {
    next.move(heir, map[member].parent);
    next.move(member, kNone);
  }
  if (!stays) next.remove(member);
  sort_heaviest_first(orphans, next);
  // A child that is not to move stays directly below the member. A relay's heir keeps its own slot
  // until it has the relay's, so no other move can count on that slot.
  const int taken = heir != kNone && member != map.root() ? map[heir].parent : kNone;
  const auto plan_in = [&](std::span<const int> order) {
    TreeMap after = next;
    place(after, order, [&](int parent) {
      return after.has_slot(parent) && (parent == member || !after.within(parent, member)) &&
             (parent != taken || map.has_slot(taken));
    });
    if (member != map.root()) after.move(member, kNone);
    return compare(map, std::move(after));
  };
  if (member != map.root()) return plan_in(orphans);
  orphans.push_back(member);
  Plan last = plan_in(orphans);
  if (!stays) return last;
  // A root with more room than its heir is better placed before its children.
  std::rotate(orphans.begin(), orphans.end() - 1, orphans.end());
  return std::min(last, plan_in(orphans),
                  [](const Plan& a, const Plan& b) { return a.cost < b.cost; });
}

// Each heir's plan places a parent's children, of whom there are seldom more than eight.
std::vector<int> likeliest_heirs(const TreeMap& map, std::vector<int> nodes) {
  const int most = most_placed(map) / 2;
  if (std::ssize(nodes) <= most) return nodes;
  std::ranges::sort(nodes, {},
                    [&](int node) { return std::pair(node != map.backup(), merit(map, node)); });
  nodes.resize(most);
  return nodes;
}

// The heir is a child, or else a leaf, whose own slots are all free for the relay's children. Using
// an heir costs more than an ordinary move, since it ends the relay's own feed.
Plan plan_departure(const TreeMap& map, int relay) {
  Plan best = plan_replacement(map, relay, kNone, false);
  const int above = map[relay].parent;
  std::vector<int> heirs = all_nodes(map);
  std::erase_if(heirs, [&](int heir) {
    return above == kNone || heir == relay || !map.within(heir, relay) ||
           !map.may_adopt(above, heir) || (map[heir].parent != relay && map[heir].load > 0);
  });
  for (const int heir : likeliest_heirs(map, std::move(heirs))) {
    Plan plan = plan_replacement(map, relay, heir, false);
    plan.heir = map[heir].id;
    plan.cost += kMoveCost * map[relay].weight;
    if (map[heir].pinned && map[heir].parent != relay) plan.cost += kBrokenChoiceCost;
    if (plan.cost < best.cost) best = std::move(plan);
  }
  return best;
}

std::optional<PlannedMove> plan_way_for(const TreeMap& map, int successor) {
  const auto cut_off = [&](const TreeMap& from) {
    const TreeMap after = plan_replacement(from, from.root(), successor, true).map;
    return std::ranges::count_if(
        all_nodes(map), [&](int node) { return map.attached(node) && !after.attached(node); });
  };
  if (map.has_slot(successor) || cut_off(map) == 0) return std::nullopt;
  std::vector<int> children = map.children(successor);
  std::ranges::stable_sort(
      children, {}, [&](int child) { return std::pair(map[child].pinned, map[child].weight); });
  for (const int child : children) {
    const int adopter = best_parent(map, child, [&](int parent) {
      return map.has_slot(parent) && !map.within(parent, successor);
    });
    if (adopter == kNone) continue;
    TreeMap after = map;
    after.move(child, adopter);
    if (cut_off(after) < cut_off(map)) return {{map[child].id, map[successor].id, map[adopter].id}};
  }
  return std::nullopt;
}

MemberId plan_trade(const TreeMap& map, int late) {
  constexpr int kLeastGain = 5 * kMapNoise;
  const int root = map.root();
  if (late == kNone || late == root || !map.attached(late) || map[late].parent == root ||
      map[late].trip <= map.longest_playable_trip() || !map.has_slot(late) ||
      !map.may_adopt(root, late)) {
    return kNobody;
  }
  const auto latest_below = [](const TreeMap& in, int node) {
    return in[node].trip + in[node].reach;
  };
  TreeMap climbed = map;
  climbed.move(late, root);
  MemberId best = kNobody;
  // The latest member of both subtrees must gain, so no trade is ever undone by another.
  int to_beat = latest_below(map, late) - kLeastGain;
  for (const int child : map.children(root)) {
    if (map[child].pinned || !climbed.may_adopt(late, child)) continue;
    TreeMap after = climbed;
    after.move(child, late);
    const int allowed =
        std::max(map.longest_playable_trip(), latest_below(climbed, child) + 2 * kMapNoise);
    if (latest_below(after, child) > allowed || latest_below(after, late) >= to_beat) continue;
    to_beat = latest_below(after, late);
    best = map[child].id;
  }
  return best;
}

std::vector<PlannedMove> plan_improvements(const TreeMap& map, const MoveFilter& allowed,
                                           int move_cost, uint32_t round) {
  auto counts = map.layered() ? std::span<const int>(kLayeredPromotionCounts) : kPromotionCounts;
  int most = most_placed(map);
  // A large call spends its time on more members, and tries one count in each round.
  if (most < map.size()) {
    most *= static_cast<int>(counts.size());
    counts = counts.subspan(round % 2 == 1 ? 0 : counts.size() - 1 - round / 2 % 3, 1);
  }
  const std::vector<int> movers = movers_in(map, most, round);
  Plan best = compare(map, map);
  for (const int promotions : counts) {
    Plan plan =
        compare(map, Rearrangement(map, allowed, move_cost, movers, promotions).map(), move_cost);
    if (plan.cost < best.cost) best = std::move(plan);
  }
  return first_round(map, best);
}

}  // namespace lanternhall::tree
