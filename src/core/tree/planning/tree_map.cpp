#include "core/tree/planning/tree_map.h"

#include <algorithm>

#include "core/media/wire/packet.h"

namespace lanternhall::tree {
namespace {

// Each hop is another chance of loss, a stall or a crash, however short it is.
constexpr int kHopCost = 15;
// Sizes in bits, which divided by kbit/s give milliseconds on the uplink.
constexpr int kKeyframeBits = 120'000;
constexpr int kFrameBits = 40'000;
constexpr int kSlowestUplinkKbps = 500;
// For the last slot with video. The uncomfortable ones before it cost in proportion.
constexpr int kLastSlotCost = 180;
// What a member would rather do without: video, then audio in time, then a slot at all.
constexpr int kNoVideoCost = 400;
constexpr int kUnplayableCost = 2 * kNoVideoCost;
constexpr int kNoSlotCost = 10 * kUnplayableCost;
// A phone or a hidden tab feeds only those who would otherwise have no video.
constexpr int kLastResortCost = kNoVideoCost - kMapNoise;
// The backup's slots are for the root's children, and it should be next to the root.
constexpr int kBackupSlotCost = 70;
constexpr int kDistantBackupCost = 150;
// A keyframe or a handoff adds to audio's age. So delay gets dearer well before the deadline, until
// a full parent is better than one more hop.
constexpr int kPlayableAge = media::kPlayable / 1ms;
constexpr int kComfortableAge = media::kLongestTrip / 1ms + kMapNoise / 2;
constexpr int kPlanningMargin = 3 * kMapNoise / 2;
constexpr int kLatenessWeight = 4;
// One far member must not make every tree look late.
constexpr int kLongestPlannedUpload = kComfortableAge / 2;

int uplink_ms(int bits, const Profile& profile) {
  return static_cast<int>(bits / std::max<int64_t>(profile.uplink_kbps, kSlowestUplinkKbps));
}

}  // namespace

TreeMap::TreeMap(std::vector<Node> nodes, MemberId root, MemberId backup, int domain_gap_ms)
    : nodes_(std::move(nodes)),
      root_(index_of(root)),
      backup_(index_of(backup)),
      domain_gap_ms_(domain_gap_ms) {
  if (!nodes_.empty()) least_access_ms_ = std::ranges::min(nodes_, {}, &Node::access_ms).access_ms;
  make_root(root_);
}

int TreeMap::index_of(MemberId member) const {
  const auto node = std::ranges::find(nodes_, member, &Node::id);
  return node != nodes_.end() ? static_cast<int>(node - nodes_.begin()) : kNone;
}

std::vector<int> TreeMap::children(int node) const {
  std::vector<int> children;
  for (int other = 0; other < size(); ++other) {
    if (nodes_[other].parent == node) children.push_back(other);
  }
  return children;
}

bool TreeMap::within(int node, int ancestor) const {
  for (int steps = 0; node != kNone && steps < size(); ++steps, node = nodes_[node].parent) {
    if (node == ancestor) return true;
  }
  return false;
}

bool TreeMap::may_adopt(int parent, int child) const {
  return can_meet(nodes_[parent].profile, nodes_[child].profile) && !within(parent, child);
}

int TreeMap::relay_cost(int node) const {
  const Profile& profile = nodes_[node].profile;
  return nodes_[node].access_ms + profile.lag_ms + uplink_ms(kKeyframeBits, profile);
}

int TreeMap::crossing(int from, int to) const {
  return nodes_[from].domain != nodes_[to].domain ? domain_gap_ms_ : 0;
}

// A price may be discounted for a domain that is only a guess. A trip, which meets a deadline, may
// not.
int TreeMap::crossing_cost(int from, int to) const { return 2 * crossing(from, to) / 3; }

int TreeMap::remoteness(int node) const {
  int total = 0;
  for (int other = 0; other < size(); ++other) total += crossing_cost(node, other);
  return total / std::max(size() - 1, 1);
}

int TreeMap::hop(int parent, int child) const {
  return kHopCost + relay_cost(parent) + nodes_[child].access_ms + crossing_cost(parent, child);
}

// Domains are guesses, and one wrong guess hides a whole crossing. So a measurement comes first.
int TreeMap::path_ms(int from, int to) const {
  for (const auto& [end, other] : {std::pair(to, from), std::pair(from, to)}) {
    for (const Measured& path : nodes_[end].measured) {
      if (path.to == nodes_[other].id && path.one_way_ms > 0) return path.one_way_ms;
    }
  }
  // Each access_ms also holds the link of that member's nearest neighbour, which is not on this
  // path.
  return nodes_[from].access_ms + nodes_[to].access_ms - least_access_ms_ + crossing(from, to);
}

// Audio waits for one frame at most, since it goes first.
int TreeMap::audio_trip(int from, int to) const {
  const Profile& sender = nodes_[from].profile;
  return path_ms(from, to) + sender.lag_ms + std::min(uplink_ms(kFrameBits, sender), kMapNoise);
}

bool TreeMap::keeps_time(int parent, int child) const {
  return trip_under(parent, child) + nodes_[child].reach <= longest_trip_ - kPlanningMargin ||
         (attached(child) && trip_under(parent, child) <= nodes_[child].trip);
}

int TreeMap::slot_cost(int parent, int slot) const {
  const Node& node = nodes_[parent];
  const int cramped_slots = std::max(node.most - node.comfortable, 1);
  const int cramp = std::clamp(slot + 1 - node.comfortable, 0, cramped_slots);
  return uplink_ms(slot * kFrameBits, node.profile) + (parent == backup_ ? kBackupSlotCost : 0) +
         kLastSlotCost * cramp / cramped_slots + (slot >= node.most ? kNoVideoCost : 0) +
         (node.profile.last_resort ? kLastResortCost : 0) +
         (slot >= node.profile.max_children ? kNoSlotCost : 0);
}

int TreeMap::lateness_cost(int trip) const {
  return kLatenessWeight * std::max(longest_upload_ + trip - kComfortableAge, 0) +
         (trip > longest_trip_ ? kUnplayableCost : 0);
}

int TreeMap::cost(int parent, int child) const {
  const int slot = nodes_[parent].load - (nodes_[child].parent == parent ? 1 : 0);
  return nodes_[parent].delay + hop(parent, child) + slot_cost(parent, slot) +
         lateness_cost(trip_under(parent, child) + nodes_[child].reach) +
         (child == backup_ && parent != root_ ? kDistantBackupCost : 0);
}

int TreeMap::total_cost() const {
  int total = backup_ != kNone && nodes_[backup_].parent != root_ ? kDistantBackupCost : 0;
  for (int node = 0; node < size(); ++node) {
    total += attached(node) ? nodes_[node].delay + lateness_cost(nodes_[node].trip) : kNoSlotCost;
    for (int slot = 0; slot < nodes_[node].load; ++slot) total += slot_cost(node, slot);
  }
  return total;
}

void TreeMap::move(int child, int parent) {
  nodes_[child].parent = parent;
  derive();
}

void TreeMap::remove(int node) {
  for (const int child : children(node)) nodes_[child].parent = kNone;
  nodes_[node].comfortable = nodes_[node].most = nodes_[node].profile.max_children = 0;
  derive();
}

void TreeMap::make_root(int node) {
  root_ = node;
  longest_upload_ = 0;
  if (node != kNone) {
    nodes_[node].parent = kNone;
    if (backup_ == node) backup_ = kNone;
    for (int speaker = 0; speaker < size(); ++speaker) {
      if (speaker == node) continue;
      longest_upload_ =
          std::clamp(audio_trip(speaker, node), longest_upload_, kLongestPlannedUpload);
    }
  }
  longest_trip_ = kPlayableAge - longest_upload_;
  derive();
}

void TreeMap::derive() {
  for (Node& node : nodes_) {
    node.load = 0;
    node.weight = 0;
    node.reach = 0;
  }
  for (int start = 0; start < size(); ++start) {
    if (nodes_[start].parent != kNone) ++nodes_[nodes_[start].parent].load;
    int delay = 0;
    int trip = 0;
    int node = start;
    for (int steps = 0; steps < size(); ++steps) {
      ++nodes_[node].weight;
      nodes_[node].reach = std::max(nodes_[node].reach, trip);
      const int parent = nodes_[node].parent;
      if (parent == kNone) break;
      delay += hop(parent, node);
      trip += audio_trip(parent, node);
      node = parent;
    }
    nodes_[start].trip = trip;
    nodes_[start].delay = node == root_ ? delay : kNone;
  }
}

}  // namespace lanternhall::tree
