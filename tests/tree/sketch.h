#pragma once

#include "core/tree/planning/tree_map.h"

namespace lanternhall::tree {

struct Kind {
  uint32_t uplink_kbps;
  int room;
  int access_ms;
  Nat nat = Nat::kOpen;
  int cramped_seats = 0;
  uint8_t max_children = 8;
};
inline constexpr Kind kFibre{100'000, 8, 6};
inline constexpr Kind kCable{15'000, 8, 16, Nat::kCone};
inline constexpr Kind kDsl{4'000, 2, 20, Nat::kCone};
inline constexpr Kind kPhone{3'000, 1, 32};
inline constexpr Kind kCarrierPhone{3'000, 1, 32, Nat::kSymmetric};
// In a call of phones alone, where the nearest neighbour is a phone too.
inline constexpr Kind kPhoneAmongPhones{3'000, 1, 65, Nat::kOpen, 1};

inline MemberId id_of(int node) { return static_cast<MemberId>(node + 1); }

// Node 0 is the host.
class Sketch {
 public:
  int add(const Kind& kind, int parent = TreeMap::kNone) {
    const int node = static_cast<int>(nodes_.size());
    nodes_.push_back({.id = id_of(node),
                      .profile = {.uplink_kbps = kind.uplink_kbps,
                                  .max_children = kind.max_children,
                                  .nat = kind.nat},
                      .parent = parent,
                      .comfortable = kind.room,
                      .most = kind.room + kind.cramped_seats,
                      .access_ms = kind.access_ms});
    return node;
  }

  TreeMap layered_map(uint32_t view_kbps) const {
    return {nodes_, id_of(0), kNobody, 0, view_kbps};
  }
  TreeMap map(MemberId heir = kNobody) const { return {nodes_, id_of(0), heir, 0}; }

 private:
  std::vector<TreeMap::Node> nodes_;
};

inline int depth_of(const TreeMap& map, int node) {
  return node == map.root() ? 0 : 1 + depth_of(map, map[node].parent);
}

}  // namespace lanternhall::tree
