#pragma once

#include <array>
#include <vector>

#include "core/link/transport.h"

namespace lanternhall::tree {

// Two times on the map that differ by less than this many ms may really be equal.
inline constexpr int kMapNoise = 20;
// The costs of going without video, and without timely audio. Video is worth the delay of any place
// where it can still be played. One member's audio is worth the video of eight.
inline constexpr int kNoVideoCost = 1200;
inline constexpr int kUnplayableCost = 8 * kNoVideoCost;

// A model of the whole tree, on which moves can be tried out. It may be out of date, or even have a
// cycle. It only ranks candidates, and no promise depends on it. Costs are roughly milliseconds of
// delay.
class TreeMap {
 public:
  static constexpr int kNone = -1;

  struct Measured {
    MemberId to = kNobody;
    int one_way_ms = 0;  // 0 if it is not known
  };

  struct Node {
    MemberId id = kNobody;
    Profile profile;
    int parent = kNone;
    int comfortable = 0;  // room, as in Room
    int most = 0;
    int access_ms = 0;
    int domain = 0;         // members of one domain are near each other
    bool orphaned = false;  // its parent has left the call
    bool pinned = false;    // it has chosen its parent
    // Its measured paths to the parent that it reported, and to the member that holds this map.
    std::array<Measured, 2> measured{};
    // Derived from the parents.
    int load = 0;
    int weight = 1;     // members in its subtree
    int delay = kNone;  // from the root; kNone if it does not hang from the root
    int trip = 0;       // the time that audio takes from the root to here
    int reach = 0;      // the time that audio takes from here to the farthest member below
    int thinning = 0;   // the cost of the pictures that the uplinks above it leave out
    bool dark = false;  // it, or a member above it, has a slot without video
  };

  // The nodes are in the order of their ids. `view_kbps` is what a feed of layered video is to
  // carry, or 0 if the video is plain.
  TreeMap(std::vector<Node> nodes, MemberId root, MemberId backup, int domain_gap_ms,
          uint32_t view_kbps = 0);

  int size() const { return static_cast<int>(nodes_.size()); }
  const Node& operator[](int index) const { return nodes_[index]; }
  int index_of(MemberId member) const;
  int root() const { return root_; }
  int backup() const { return backup_; }
  bool layered() const { return !views_.empty(); }
  std::vector<int> children(int node) const;

  bool attached(int node) const { return nodes_[node].delay != kNone; }
  bool has_room(int node) const { return nodes_[node].load < nodes_[node].most; }
  bool has_video_for_another(int node) const { return has_room(node) && !nodes_[node].dark; }
  // The node is below its limit on children, so it can probably take another, at least for audio.
  bool has_slot(int node) const { return nodes_[node].load < nodes_[node].profile.max_children; }
  bool within(int node, int ancestor) const;
  // The parent can be reached, and is not in the child's own subtree. It need not have room.
  bool may_adopt(int parent, int child) const;

  // The time that audio would take from the root to the child under this parent, which must be
  // attached. Unlike a cost, a trip is an estimate of real time.
  int trip_under(int parent, int child) const {
    return nodes_[parent].trip + audio_trip(parent, child);
  }
  // Beyond this trip from the root, some speaker's audio would be too old to play.
  int longest_playable_trip() const { return longest_trip_; }
  // Replaces the map's estimate by a measurement of how late the speakers really are.
  void set_longest_playable_trip(int trip) { longest_trip_ = trip; }
  // Whether, under this attached parent, the child's whole subtree would hear every speaker in time
  // with a margin for error, or at least no later than it does now.
  bool keeps_time(int parent, int child) const;

  // The time that distance alone takes of a speaker's audio, by way of the root and through the
  // shallowest tree that the root's limit on children allows. There must be a root.
  int least_age(int speaker, int listener) const;

  // What a hop from this member costs any child: lower makes a better relay.
  int relay_cost(int node) const;
  // What the distance between domains adds, on average, to this member's trip to another.
  int remoteness(int node) const;
  // The cost of putting the child under this attached parent, for each member of the child's
  // subtree. It is the delay, plus prices for the parent's load, for lacking video and for late
  // audio.
  int cost(int parent, int child) const;
  // The sum of that cost over all members.
  int total_cost() const;

  void move(int child, int parent);
  // These children are on their way to those parents, and can adopt nobody yet.
  void reserve(std::span<const std::pair<int, int>> children_and_parents);
  // The member adopts nobody from now on, and its children are left without a parent.
  void remove(int node);
  void make_root(int node);

 private:
  // From a node's parent to it.
  struct Edge {
    int cost = 0;
    int trip = 0;
  };

  int crossing(int from, int to) const;
  int crossing_cost(int from, int to) const;
  int path_ms(int from, int to) const;
  int audio_trip(int from, int to) const;
  int hop(int parent, int child) const;
  int slot_cost(int parent, int slot) const;
  bool is_deep() const;
  int darkness_cost() const;
  int thinning_cost(int parent, int load) const;
  int picture_cost(int parent, int child) const;
  int lateness_cost(int trip) const;
  void set_parent(int child, int parent);
  void derive();
  void darken_surplus();

  std::vector<Node> nodes_;
  std::vector<Edge> edges_;
  int root_;
  int backup_;
  int domain_gap_ms_;
  std::vector<double> views_;  // how many whole views each uplink carries, if the video is layered
  int least_access_ms_ = 0;
  int longest_upload_ = 0;
  int longest_trip_ = 0;
};

}  // namespace lanternhall::tree
