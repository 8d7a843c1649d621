#include "core/tree/planning/tree_map.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/media/gallery/price.h"
#include "core/media/uplink/room.h"
#include "core/media/wire/packet.h"

namespace lanternhall::tree {
namespace {

// Each hop is another chance of loss, a stall or a crash, however short it is.
constexpr int kHopCost = 15;
// Sizes in bits, which divided by kbit/s give milliseconds on the uplink.
constexpr int kKeyframeBits = 120'000;
constexpr int kFrameBits = 40'000;
constexpr int kSlowestUplinkKbps = 500;
// The cost of a parent's last slot with video. The slots between its comfortable load and that one
// cost in proportion.
constexpr int kLastSlotCost = 180;
// The cost for each member below an uplink that thins pictures at all. To that is added the share
// of kWholeViewCost that matches the share of the view that is lost.
constexpr int kThinnedCost = 30;
constexpr int kWholeViewCost = 3000;
constexpr int kNoSlotCost = 10 * kUnplayableCost;
// A phone or a hidden tab feeds only those who would otherwise have no video, or be far deeper.
constexpr int kLastResortCost = 380;
// One that saves data feeds only those who would otherwise have no picture, or hear too late.
constexpr int kSaverCost = kWholeViewCost;
// The backup's slots are for the root's children, and it should be next to the root.
constexpr int kBackupSlotCost = 70;
// There each child that it has puts a whole branch two hops deeper when the root dies.
constexpr int kBackupSlotCostInADeepTree = 2000;
constexpr int kDistantBackupCost = 150;
// A keyframe or a handoff adds to the age of audio. So the cost of delay rises well before the
// deadline, until a full parent is better than one more hop.
constexpr int kPlayableAge = media::kPlayable / 1ms;
constexpr int kComfortableAge = media::kLongestTrip / 1ms + kMapNoise / 2;
constexpr int kPlanningMargin = 3 * kMapNoise / 2;
constexpr int kLatenessWeight = 4;
// Layered pictures are priced by the share that is lost, which would outweigh lateness at the usual
// weight.
constexpr int kLayeredLatenessWeight = 20;
// The map leaves out each hop's jitter, which adds up in the deep tree of a crowd.
constexpr int kFewestInACrowd = 50;
constexpr int kMarginOfACrowd = 3 * kMapNoise;
// One far member must not make every tree look late.
constexpr int kLongestPlannedUpload = kComfortableAge / 2;

int uplink_ms(int bits, const Profile& profile) {
  return static_cast<int>(bits / std::max<int64_t>(profile.uplink_kbps, kSlowestUplinkKbps));
}

}  // namespace

TreeMap::TreeMap(std::vector<Node> nodes, MemberId root, MemberId backup, int domain_gap_ms,
                 uint32_t view_kbps)
    : nodes_(std::move(nodes)),
      edges_(nodes_.size()),
      root_(index_of(root)),
      backup_(index_of(backup)),
      domain_gap_ms_(domain_gap_ms) {
  if (!nodes_.empty()) least_access_ms_ = std::ranges::min(nodes_, {}, &Node::access_ms).access_ms;
  for (int node = 0; node < size() && view_kbps > 0; ++node) {
    views_.push_back(1. * media::kbps_for_feeds(nodes_[node].profile.uplink_kbps) / view_kbps);
  }
  for (int node = 0; node < size(); ++node) set_parent(node, nodes_[node].parent);
  make_root(root_);
}

int TreeMap::index_of(MemberId member) const {
  const auto node = std::ranges::lower_bound(nodes_, member, {}, &Node::id);
  return node != nodes_.end() && node->id == member ? static_cast<int>(node - nodes_.begin())
                                                    : kNone;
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

// A cost may be discounted because the domains are only a guess. A trip is not, since it must meet
// a deadline.
int TreeMap::crossing_cost(int from, int to) const { return 2 * crossing(from, to) / 3; }

int TreeMap::remoteness(int node) const {
  int total = 0;
  for (int other = 0; other < size(); ++other) total += crossing_cost(node, other);
  return total / std::max(size() - 1, 1);
}

int TreeMap::hop(int parent, int child) const {
  return kHopCost + relay_cost(parent) + nodes_[child].access_ms + crossing_cost(parent, child);
}

// A measured path is preferred, since domains are guesses and one wrong guess hides a whole
// crossing between them.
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

// The root's own link is left out, since a root with a slow one can be replaced. So is any queue
// that the speaker reports on its link, which its access_ms includes.
int TreeMap::least_age(int speaker, int listener) const {
  const auto own_link = [this](int node, int queue_ms) {
    // The map cannot show how long a longer link is.
    const int access_ms =
        nodes_[node].access_ms < UINT8_MAX ? nodes_[node].access_ms : kPlayableAge;
    return std::max(access_ms - queue_ms / 2 - least_access_ms_, 0);
  };
  const auto width =
      static_cast<int>(std::clamp<int64_t>(nodes_[root_].profile.max_children, 1, size()));
  int levels = 0;
  for (int placed = 1, row = 1; placed < size(); placed += row *= width) ++levels;
  const int hops = (speaker != root_ ? 1 : 0) + (listener != root_ ? levels : 0);
  return own_link(speaker, nodes_[speaker].profile.lag_ms) + crossing(speaker, root_) +
         hops * least_access_ms_ + crossing(root_, listener) + own_link(listener, 0);
}

bool TreeMap::is_deep() const { return layered() && nodes_.size() >= media::kFewestInADeepTree; }

int TreeMap::slot_cost(int parent, int slot) const {
  const Node& node = nodes_[parent];
  const int cramped_slots = std::max(node.most - node.comfortable, 1);
  const int cramp = std::clamp(slot + 1 - node.comfortable, 0, cramped_slots);
  return uplink_ms(slot * kFrameBits, node.profile) +
         (parent != backup_ ? 0
          : is_deep()       ? kBackupSlotCostInADeepTree
                            : kBackupSlotCost) +
         kLastSlotCost * cramp / cramped_slots +
         (node.profile.saves_data    ? kSaverCost
          : node.profile.last_resort ? kLastResortCost
                                     : 0) +
         (slot >= node.profile.max_children ? kNoSlotCost : 0);
}

int TreeMap::darkness_cost() const { return kNoVideoCost + (layered() ? kWholeViewCost : 0); }

int TreeMap::thinning_cost(int parent, int load) const {
  if (!layered() || load <= views_[parent]) return 0;
  return kThinnedCost + static_cast<int>(kWholeViewCost * (1 - views_[parent] / load));
}

// The cost of the pictures that the child's subtree would lose here, plus its share of what it
// would make the parent's other children lose.
int TreeMap::picture_cost(int parent, int child) const {
  if (!layered()) return 0;
  const Node& above = nodes_[parent];
  const Node& node = nodes_[child];
  const auto added_by_last = [&](int at, int load) {
    return thinning_cost(at, load) - thinning_cost(at, load - 1);
  };
  const bool stays = node.parent == parent;
  const int load = above.load + (stays ? 0 : 1);
  const int others = above.weight - 1 - (within(child, parent) ? node.weight : 0);
  const bool relieves = !stays && node.parent != kNone && within(parent, node.parent);
  return above.thinning + thinning_cost(parent, load) +
         others * added_by_last(parent, load) / node.weight -
         (relieves ? added_by_last(node.parent, nodes_[node.parent].load) : 0);
}

int TreeMap::lateness_cost(int trip) const {
  return (layered() ? kLayeredLatenessWeight : kLatenessWeight) *
             std::max(longest_upload_ + trip - kComfortableAge + (is_deep() ? kMarginOfACrowd : 0),
                      0) +
         (trip > longest_trip_ ? kUnplayableCost : 0);
}

int TreeMap::cost(int parent, int child) const {
  const bool stays = nodes_[child].parent == parent;
  const int slot = nodes_[parent].load - (stays ? 1 : 0);
  const bool surplus = slot >= nodes_[parent].most;
  const bool dark = stays ? nodes_[child].dark : surplus || nodes_[parent].dark;
  // A child that gets video from an overfull parent takes it away from a sibling.
  const int video = dark ? darkness_cost() : surplus ? darkness_cost() / nodes_[child].weight : 0;
  return nodes_[parent].delay + hop(parent, child) + slot_cost(parent, slot) + video +
         picture_cost(parent, child) +
         lateness_cost(trip_under(parent, child) + nodes_[child].reach) +
         (child == backup_ && parent != root_ ? kDistantBackupCost : 0);
}

int TreeMap::total_cost() const {
  int total = backup_ != kNone && nodes_[backup_].parent != root_ ? kDistantBackupCost : 0;
  for (int node = 0; node < size(); ++node) {
    total += attached(node) ? nodes_[node].delay + lateness_cost(nodes_[node].trip) : kNoSlotCost;
    total += nodes_[node].thinning + (nodes_[node].dark ? darkness_cost() : 0);
    for (int slot = 0; slot < nodes_[node].load; ++slot) total += slot_cost(node, slot);
  }
  return total;
}

void TreeMap::set_parent(int child, int parent) {
  nodes_[child].parent = parent;
  if (parent != kNone) edges_[child] = {hop(parent, child), audio_trip(parent, child)};
}

void TreeMap::move(int child, int parent) {
  set_parent(child, parent);
  derive();
}

void TreeMap::reserve(std::span<const std::pair<int, int>> children_and_parents) {
  for (const auto& [child, parent] : children_and_parents) {
    set_parent(child, parent);
    nodes_[child].profile.max_children = 0;
  }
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
  longest_trip_ = kPlayableAge - longest_upload_ -
                  (layered() && size() >= kFewestInACrowd ? kMarginOfACrowd : 0);
  derive();
}

// From the leaves up, and then back down. Members of a cycle are never reached, and stay detached.
void TreeMap::derive() {
  std::vector<int> waits_for(size());
  for (const Node& node : nodes_) {
    if (node.parent != kNone) ++waits_for[node.parent];
  }
  std::vector<int> upwards;
  upwards.reserve(size());
  for (int index = 0; index < size(); ++index) {
    Node& node = nodes_[index];
    node.load = waits_for[index];
    node.weight = 1;
    node.trip = node.reach = node.thinning = 0;
    node.delay = index == root_ ? 0 : kNone;
    node.dark = false;
    if (node.load == 0) upwards.push_back(index);
  }
  for (size_t done = 0; done < upwards.size(); ++done) {
    const Node& node = nodes_[upwards[done]];
    if (node.parent == kNone) continue;
    Node& parent = nodes_[node.parent];
    parent.weight += node.weight;
    parent.reach = std::max(parent.reach, node.reach + edges_[upwards[done]].trip);
    if (--waits_for[node.parent] == 0) upwards.push_back(node.parent);
  }
  darken_surplus();
  for (auto index = upwards.rbegin(); index != upwards.rend(); ++index) {
    Node& node = nodes_[*index];
    if (node.parent == kNone) continue;
    const Node& parent = nodes_[node.parent];
    node.trip = parent.trip + edges_[*index].trip;
    node.thinning = parent.thinning + thinning_cost(node.parent, parent.load);
    node.dark = node.dark || parent.dark;
    if (parent.delay != kNone) node.delay = parent.delay + edges_[*index].cost;
  }
}

// An overfull parent keeps its video for the children who pass it on to the most.
void TreeMap::darken_surplus() {
  std::vector<std::tuple<int, int, int>> rivals;
  for (int child = 0; child < size(); ++child) {
    const int parent = nodes_[child].parent;
    if (parent != kNone && nodes_[parent].load > nodes_[parent].most) {
      rivals.emplace_back(parent, -nodes_[child].weight, child);
    }
  }
  std::ranges::sort(rivals);
  int ahead = 0;
  int last_parent = kNone;
  for (const auto& [parent, weight, child] : rivals) {
    ahead = std::exchange(last_parent, parent) == parent ? ahead + 1 : 0;
    nodes_[child].dark = ahead >= nodes_[parent].most;
  }
}

}  // namespace lanternhall::tree
