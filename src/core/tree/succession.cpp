#include "core/tree/succession.h"

#include <algorithm>
#include <cmath>

namespace lanternhall::tree {
namespace {

constexpr int kNone = TreeMap::kNone;
// With a packet's own interval and some jitter, a gap must stay under 300 ms.
constexpr Duration kLongestWait = 240ms;
// In ms. Regions of one continent are below this, and count for less than a better uplink.
constexpr double kRemotenessThatHalvesMerit = 25;
constexpr double kFullSuccessor = 0.25;
constexpr double kDiscomfortThatHalvesMerit = 50;
constexpr double kUnseatedMember = 0.1;

// What stays the same while the members are seated.
struct Change {
  int old_host;
  bool host_stays;
  int feeder;  // the successor's parent, where it keeps a slot until the role has passed
  int longest_trip;
};

int choose_seat(const TreeMap& map, int node, const Change& change) {
  const int root = map.root();
  const int old_host = change.old_host;
  const auto vacant = [&](int parent) {
    return map.free_seats(parent) > (parent == change.feeder && parent != old_host ? 1 : 0);
  };
  // Video is given up only for a seat that would be in time.
  const int earliest = map.earliest_parent(node, vacant);
  const auto in_time = [&](int parent) {
    return map.trip_under(parent, node) + map[node].reach <= change.longest_trip;
  };
  const bool curable = earliest != kNone && in_time(earliest);
  const auto fit = [&](int parent) { return vacant(parent) && (!curable || in_time(parent)); };
  const auto wait_under = [&](int parent) {
    return wait_for_next_term(map, old_host, parent, node);
  };
  const int prompt = map.best_parent(node, [&](int parent) {
    return fit(parent) && wait_under(parent) <= std::max(kLongestWait, wait_under(root));
  });
  if (prompt != kNone) return prompt;
  // A full successor still has room for audio, and the member moves on from there at its ease.
  // One at its cap has none, so the wait has to be eased instead.
  if (map.has_seat(root) && map.may_adopt(root, node)) return root;
  const int slow = map.best_parent(node, fit);
  if (slow != kNone) return slow;
  return earliest != kNone ? earliest : root;
}

// Seats the members one by one, each where it is best off. Earlier ones end up nearer the root.
Succession seat_in_order(TreeMap map, std::span<const int> order, const Change& change) {
  const int root = map.root();
  const int old_host = change.old_host;
  Succession plan{.successor = map[root].id, .discomfort = map.discomfort()};
  for (const int node : order) {
    const int parent = choose_seat(map, node, change);
    const bool seated = map.has_seat(parent) && map.may_adopt(parent, node);
    map.move(node, parent);
    if (node != old_host || change.host_stays) {
      plan.discomfort = map.discomfort();
      plan.unseated += seated ? 0 : 1;
    }
    if (node == old_host) {
      plan.old_hosts_parent = map[parent].id;
      plan.old_hosts_wait = wait_for_next_term(map, old_host, parent, node);
    } else if (parent != old_host) {
      plan.moves.push_back({map[node].id, map[old_host].id, map[parent].id});
    }
  }
  // A child that has no seat depends on the old host, which must then trade places with a leaf.
  if (map.free_seats(root) < 0) plan.old_hosts_parent = plan.successor;
  plan.late = map.late_count();
  plan.cost = map.total_cost();
  return plan;
}

}  // namespace

double centrality(const TreeMap& map, MemberId member) {
  const int node = map.index_of(member);
  if (node == kNone) return 1;
  return 1 / (1 + std::pow(map.remoteness(node) / kRemotenessThatHalvesMerit, 3));
}

double readiness(const TreeMap& map, MemberId member) {
  const int node = map.index_of(member);
  return node == kNone || map.has_room(node) ? 1 : kFullSuccessor;
}

double safety(const Succession& plan) {
  return (plan.unseated > 0 ? kUnseatedMember : 1) /
         (1 + std::pow(plan.discomfort / kDiscomfortThatHalvesMerit, 3));
}

Duration wait_for_next_term(const TreeMap& next, int old_host, int parent, int member) {
  const int last_packet = member == old_host ? 0 : next.audio_trip(old_host, member);
  return 1ms * (next.audio_trip(old_host, next.root()) + next[parent].trip +
                next.audio_trip(parent, member) - last_packet);
}

Succession plan_succession(TreeMap map, MemberId successor, bool host_stays,
                           std::span<const PlannedMove> settled) {
  const int old_host = map.root();
  const int new_host = map.index_of(successor);
  if (old_host == kNone || new_host == kNone) return {.successor = successor};

  // Where the map puts someone past the deadline already, it may be wrong, so no later is in time.
  Change change{old_host, host_stays, map[new_host].parent, map[old_host].reach + kMapNoise};
  std::vector<int> order;
  for (int node = 0; node < map.size(); ++node) {
    if (map[node].parent != old_host || node == new_host) continue;
    order.push_back(node);
    map.move(node, kNone);
  }
  map.make_root(new_host);
  change.longest_trip = std::max(change.longest_trip, map.longest_playable_trip());
  if (!host_stays) map.remove(old_host);
  for (const PlannedMove& move : settled) {
    const int node = map.index_of(move.child);
    const int parent = map.index_of(move.to);
    if (std::min(node, parent) == kNone || map[node].parent != kNone) continue;
    map.move(node, parent);
    std::erase(order, node);
  }
  std::ranges::sort(order, std::greater{}, [&](int node) {
    return std::tuple(map[node].reach, map[node].weight, map[node].most, map[node].id);
  });

  order.push_back(old_host);
  Succession host_last = seat_in_order(map, order, change);
  if (!host_stays) return host_last;
  // A host with more room than its successor is better placed before its children.
  std::rotate(order.begin(), order.end() - 1, order.end());
  Succession host_first = seat_in_order(map, order, change);
  return std::ranges::min(host_last, host_first, {}, [](const Succession& plan) {
    return std::tuple(plan.unseated, plan.late, plan.cost);
  });
}

}  // namespace lanternhall::tree
