#pragma once

#include <algorithm>
#include <tuple>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace lanternhall::tree {

inline constexpr Duration kBeaconInterval = 20ms;
// Siblings of a dead root's child are a beacon ahead of it by chance, and are no rescue.
inline constexpr uint64_t kRescueLead = 2;
// Centuries, so only a count from a broken peer is cut short, and no time overflows.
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

// Where a peer stands. The label may be held still for a move; the pulse never is, so it is the
// pulse that tells whether the root's packets arrive.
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
  // How much later media gets here. A root goes on with the count that it last heard, so across a
  // transfer this is the most that any speaker's can be later.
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
