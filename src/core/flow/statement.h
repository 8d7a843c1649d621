#pragma once

#include <cmath>

#include "core/flow/pacer.h"

namespace lanternhall::flow {

// What a receiver allows one sender of its downlink.
struct Statement {
  uint32_t kbps = kNoLimit;       // the lasting rate, by which pictures are chosen
  uint32_t pace_kbps = kNoLimit;  // the rate at this moment
  Duration queue{};               // a queue of the call's own making, which video should let drain

  // The receiver is dealing with a queue, so the sender need not.
  bool yielding() const { return queue > Duration{} || pace_kbps < kbps; }
};

// A rate in one byte, rounded down by up to 3%. The last step is no limit.
inline constexpr double kLowestStatedKbps = 32;
inline constexpr double kStepsToDouble = 24;

inline uint8_t stated_step(uint32_t kbps) {
  if (kbps == kNoLimit) return UINT8_MAX;
  const double step = kStepsToDouble * std::log2(std::max(kbps / kLowestStatedKbps, 1.));
  return static_cast<uint8_t>(std::min<double>(step, UINT8_MAX - 1));
}

inline uint32_t stated_kbps(uint8_t step) {
  if (step == UINT8_MAX) return kNoLimit;
  return static_cast<uint32_t>(kLowestStatedKbps * std::exp2(step / kStepsToDouble));
}

}  // namespace lanternhall::flow
