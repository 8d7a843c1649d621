#pragma once

#include <algorithm>
#include <tuple>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace lanternhall::tree {

inline constexpr Duration kBeaconInterval = 20ms;
// How many beacons ahead a member must be to count as a rescue. When the root dies, one of its
// children can be a single beacon ahead of another by chance.
inline constexpr uint64_t kRescueLead = 2;
// This is centuries of beacons, so it limits only a count from a broken peer, and no time
// overflows.
inline constexpr uint64_t kMostBeaconsApart = uint64_t{1} << 40;

// Babel's feasibility distance (RFC 8966). A peer's label only ever improves, and a parent's is
// always strictly better than its child's, so active parents cannot form a cycle.
struct Label {
  Epoch epoch;
  uint64_t beacon = 0;
  uint32_t hops = 0;

  bool better_than(const Label& other) const {
    return std::tie(epoch, beacon, other.hops) > std::tie(other.epoch, other.beacon, hops);
  }
};

// How recent a peer's feed is. The label may be held still during a move, but the pulse never is,
// so only the pulse shows whether the root's packets are arriving.
struct Position {
  Label label;
  uint64_t pulse = 0;  // newest beacon of label.epoch

  bool leads(const Position& other, uint64_t beacons) const {
    return label.epoch != other.label.epoch ? label.epoch > other.label.epoch
                                            : pulse >= other.pulse + beacons;
  }
  Position later_by(Duration lag) const {
    Position later = *this;
    later.pulse -= std::min<uint64_t>(pulse, lag / kBeaconInterval);
    later.label.beacon = std::min(label.beacon, later.pulse);
    return later;
  }
  // How much later media arrives here than at `other`. A new root continues the count of beacons
  // that it last heard, so across a transfer this is an upper bound for every speaker.
  Duration behind(const Position& other) const {
    if (pulse >= other.pulse) return {};
    return kBeaconInterval * std::min(other.pulse - pulse, kMostBeaconsApart);
  }

  static void fields(auto& self, auto& codec) {
    codec(self.label.epoch, self.pulse, self.label.hops);
    codec.below(self.label.beacon, self.pulse);
    codec.require(self.label.hops <= UINT16_MAX);
  }
};

}  // namespace lanternhall::tree
