#pragma once

#include <span>
#include <vector>

#include "core/link/transport.h"

namespace lanternhall::tree {

// Two of the map's trips that differ by less, in ms, may be the same.
inline constexpr int kMapNoise = 20;

// A picture of the whole tree on which moves can be tried out. It may be stale or even cyclic: it
// only ranks candidates, and no promise rests on it. Costs are rough milliseconds of delay.
class TreeMap {
 public:
  static constexpr int kNone = -1;

  struct Node {
    MemberId id = kNobody;
    Profile profile;
    int parent = kNone;
    int comfortable = 0;  // room, as in Room
    int most = 0;
    int access_ms = 0;
    bool orphaned = false;  // its parent has left the call
    // Derived from the parents.
    int load = 0;
    int weight = 1;     // members in its subtree
    int delay = kNone;  // from the root; kNone if it does not hang from the root
    int trip = 0;       // the time that audio takes from the root to here
    int reach = 0;      // and from here to the farthest member below
  };

  TreeMap(std::vector<Node> nodes, MemberId root, MemberId heir, int region_gap_ms);

  int size() const { return static_cast<int>(nodes_.size()); }
  const Node& operator[](int index) const { return nodes_[index]; }
  int index_of(MemberId member) const;
  int root() const { return root_; }
  int heir() const { return heir_; }

  bool attached(int node) const { return nodes_[node].delay != kNone; }
  bool has_room(int node) const { return nodes_[node].load < nodes_[node].most; }
  // Below its cap, so it can probably take another child, if only for audio.
  bool has_seat(int node) const { return free_seats(node) > 0; }
  int free_seats(int node) const {
    return static_cast<int>(nodes_[node].profile.max_children) - nodes_[node].load;
  }
  bool within(int node, int ancestor) const;
  // Reachable, and not in the child's own subtree. Room is a separate question.
  bool may_adopt(int parent, int child) const;

  // Unlike a cost, an estimate of real time: what audio takes over one hop.
  int audio_trip(int from, int to) const;
  // From the root to the child, if it were under this attached parent.
  int trip_under(int parent, int child) const {
    return nodes_[parent].trip + audio_trip(parent, child);
  }
  // How much sooner an attached child would hear under this parent.
  int time_gained(int parent, int child) const {
    return nodes_[child].trip - trip_under(parent, child);
  }
  // What the distance between regions adds, on average, to this member's trip to another.
  int remoteness(int node) const;
  // Beyond this trip from the root, some speaker's audio would be too old to play.
  int longest_playable_trip() const;
  // Under this attached parent, the child's whole subtree would hear any speaker with a margin for
  // error, or at least no later than now.
  bool keeps_time(int parent, int child) const;
  // The same, with time to spare for a change of host.
  bool is_comfortable(int parent, int child) const;

  // What a hop from this member costs any child: lower makes a better relay.
  int relay_cost(int node) const;
  // The child's delay under this attached parent, plus what load and lateness cost there.
  int offer(int parent, int child) const;
  // The attached parent with room that makes the best offer, among those that `allowed` accepts.
  template <class Predicate>
  int best_parent(int child, Predicate allowed) const;
  // The same for the seat that audio reaches first, with video or without.
  template <class Predicate>
  int earliest_parent(int child, Predicate allowed) const;
  int total_cost() const;
  // Members that would hear some speaker too late.
  int late_count() const;
  // By how much the last member's audio is older than is comfortable.
  int discomfort() const;

  void move(int child, int parent);
  // Cuts the member out. Its children are left without a parent, and it adopts nobody.
  void remove(int node);
  void make_root(int node);

 private:
  int crossing(int from, int to) const;
  int hop(int parent, int child) const;
  int oldest_audio(int parent, int child) const;
  int seat_cost(int parent, int seat) const;
  void set_root(int node);
  void derive();

  std::vector<Node> nodes_;
  int root_;
  int heir_;
  int region_gap_ms_;
  int least_access_ms_ = 0;
  int longest_upload_ = 0;
};

template <class Predicate>
int TreeMap::best_parent(int child, Predicate allowed) const {
  int best = kNone;
  int best_offer = 0;
  for (int parent = 0; parent < size(); ++parent) {
    if (!attached(parent) || !has_room(parent) || parent == nodes_[child].parent) continue;
    const int cost = offer(parent, child);
    if ((best == kNone || cost < best_offer) && may_adopt(parent, child) && allowed(parent)) {
      best = parent;
      best_offer = cost;
    }
  }
  return best;
}

template <class Predicate>
int TreeMap::earliest_parent(int child, Predicate allowed) const {
  int best = kNone;
  for (int parent = 0; parent < size(); ++parent) {
    if (attached(parent) && has_seat(parent) && may_adopt(parent, child) && allowed(parent) &&
        (best == kNone || trip_under(parent, child) < trip_under(best, child))) {
      best = parent;
    }
  }
  return best;
}

}  // namespace lanternhall::tree
