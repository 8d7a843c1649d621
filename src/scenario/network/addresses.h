#pragma once

#include <optional>

#include "scenario/plan.h"

namespace lanternhall::scenario {

// The public addresses of one call's members, scattered over 64.0.0.0/3 so that no prefix hints at
// a region. The scattering can be undone, so an address says whose it is on any machine. None
// reaches a real network.
class PublicAddresses {
 public:
  explicit PublicAddresses(uint64_t seed) : salt_(static_cast<uint32_t>(seed)) {}

  uint32_t of(NodeId node, uint8_t roams) const {
    return kNet | (((uint32_t{roams} << 16 | node) * kScatter + salt_) & kHostMask);
  }
  std::optional<NodeId> owner(uint32_t ip) const {
    const uint32_t number = ((ip - salt_) * kGather) & kHostMask;
    if ((ip & ~kHostMask) != kNet || number >> 24 != 0) return std::nullopt;
    return static_cast<NodeId>(number);
  }

 private:
  static constexpr uint32_t kNet = 64U << 24;
  static constexpr uint32_t kHostMask = 0x1fff'ffff;
  static constexpr uint32_t kScatter = 0x13c6'ef37;  // 2^29 over the golden ratio
  static constexpr uint32_t kGather = 0x1c0f'f687;
  static_assert(((kScatter * kGather) & kHostMask) == 1);

  uint32_t salt_;
};

}  // namespace lanternhall::scenario
