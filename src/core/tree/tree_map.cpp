#include "core/tree/tree_map.h"

#include <algorithm>

namespace lanternhall::tree {
namespace {

// Each hop is another chance of loss, a stall or a crash, however short it is.
constexpr int kHopCost = 15;
// Sizes in bits, which divided by kbit/s give milliseconds on the uplink.
constexpr int kKeyframeBits = 120'000;
constexpr int kFrameBits = 40'000;
constexpr int kSlowestUplinkKbps = 500;
// For the last seat with video. The uncomfortable ones before it cost in proportion.
constexpr int kLastSeatCost = 180;
constexpr int kOverloadedSeatCost = 400;
// The heir's slots are for the host's children, and it should be next to the host.
constexpr int kHeirSeatCost = 70;
constexpr int kDistantHeirCost = 150;
// Audio cannot be played after 400 ms, and a keyframe or a handoff adds to its age. So delay gets
// dearer well before that, until a full parent is better than one more hop.
constexpr int kComfortableAge = 260;
constexpr int kLatenessWeight = 4;
constexpr int kOldestPlannedAge = 370;
constexpr int kOldestPlayableAge = 400;
// One far member must not make every tree look late.
constexpr int kLongestPlannedUpload = 130;
constexpr int kLongestAudioQueue = 20;

int lateness_cost(int age) { return kLatenessWeight * std::max(age - kComfortableAge, 0); }

int uplink_ms(int bits, const Profile& profile) {
  return static_cast<int>(bits / std::max<int64_t>(profile.uplink_kbps, kSlowestUplinkKbps));
}

}  // namespace

TreeMap::TreeMap(std::vector<Node> nodes, MemberId root, MemberId heir, int region_gap_ms)
    : nodes_(std::move(nodes)),
      root_(index_of(root)),
      heir_(index_of(heir)),
      region_gap_ms_(region_gap_ms) {
  if (!nodes_.empty()) least_access_ms_ = std::ranges::min(nodes_, {}, &Node::access_ms).access_ms;
  make_root(root_);
}

int TreeMap::index_of(MemberId member) const {
  for (int node = 0; node < size(); ++node) {
    if (nodes_[node].id == member) return node;
  }
  return kNone;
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
  return nodes_[node].access_ms + uplink_ms(kKeyframeBits, nodes_[node].profile);
}

int TreeMap::crossing(int from, int to) const {
  return nodes_[from].profile.region != nodes_[to].profile.region ? region_gap_ms_ : 0;
}

int TreeMap::remoteness(int node) const {
  int total = 0;
  for (int other = 0; other < size(); ++other) total += crossing(node, other);
  return total / std::max(size() - 1, 1);
}

int TreeMap::hop(int parent, int child) const {
  return kHopCost + relay_cost(parent) + nodes_[child].access_ms + crossing(parent, child);
}

// Each access_ms also holds the link of that member's nearest neighbour, which is not on this hop.
int TreeMap::audio_trip(int from, int to) const {
  return nodes_[from].access_ms + nodes_[to].access_ms - least_access_ms_ + crossing(from, to) +
         std::min(uplink_ms(kFrameBits, nodes_[from].profile), kLongestAudioQueue);
}

// From the farthest speaker, by the host, to the far end of the child's subtree.
int TreeMap::oldest_audio(int parent, int child) const {
  return longest_upload_ + trip_under(parent, child) + nodes_[child].reach;
}

int TreeMap::longest_playable_trip() const { return kOldestPlayableAge - longest_upload_; }

bool TreeMap::keeps_time(int parent, int child) const {
  const int present =
      attached(child) ? longest_upload_ + nodes_[child].trip + nodes_[child].reach : 0;
  return oldest_audio(parent, child) <= std::max(kOldestPlannedAge, present);
}

bool TreeMap::is_comfortable(int parent, int child) const {
  return oldest_audio(parent, child) <= kComfortableAge;
}

int TreeMap::seat_cost(int parent, int seat) const {
  const Node& node = nodes_[parent];
  const int cramped_seats = std::max(node.most - node.comfortable, 1);
  const int cramp = std::clamp(seat + 1 - node.comfortable, 0, cramped_seats);
  return uplink_ms(seat * kFrameBits, node.profile) + (parent == heir_ ? kHeirSeatCost : 0) +
         kLastSeatCost * cramp / cramped_seats + (seat >= node.most ? kOverloadedSeatCost : 0);
}

int TreeMap::offer(int parent, int child) const {
  const int seat = nodes_[parent].load - (nodes_[child].parent == parent ? 1 : 0);
  return nodes_[parent].delay + hop(parent, child) + seat_cost(parent, seat) +
         lateness_cost(oldest_audio(parent, child)) +
         (child == heir_ && parent != root_ ? kDistantHeirCost : 0);
}

int TreeMap::total_cost() const {
  int total = heir_ != kNone && nodes_[heir_].parent != root_ ? kDistantHeirCost : 0;
  for (int node = 0; node < size(); ++node) {
    if (!attached(node)) continue;
    total += nodes_[node].delay + lateness_cost(longest_upload_ + nodes_[node].trip);
    for (int seat = 0; seat < nodes_[node].load; ++seat) total += seat_cost(node, seat);
  }
  return total;
}

int TreeMap::late_count() const {
  return static_cast<int>(std::ranges::count_if(nodes_, [&](const Node& node) {
    return node.delay != kNone && node.trip > longest_playable_trip();
  }));
}

int TreeMap::discomfort() const {
  return root_ == kNone ? 0 : std::max(longest_upload_ + nodes_[root_].reach - kComfortableAge, 0);
}

void TreeMap::move(int child, int parent) {
  nodes_[child].parent = parent;
  derive();
}

void TreeMap::remove(int node) {
  for (Node& other : nodes_) {
    if (other.parent == node) other.parent = kNone;
  }
  nodes_[node].comfortable = nodes_[node].most = 0;
  if (node == root_) set_root(kNone);
  derive();
}

void TreeMap::set_root(int node) {
  root_ = node;
  longest_upload_ = 0;
  if (root_ == kNone) return;
  for (int speaker = 0; speaker < size(); ++speaker) {
    if (speaker == root_) continue;
    longest_upload_ =
        std::clamp(audio_trip(speaker, root_), longest_upload_, kLongestPlannedUpload);
  }
}

void TreeMap::make_root(int node) {
  set_root(node);
  if (heir_ == node) heir_ = kNone;
  if (node != kNone) nodes_[node].parent = kNone;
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
