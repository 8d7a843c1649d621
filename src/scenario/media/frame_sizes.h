#pragma once

#include <algorithm>
#include <cmath>

#include "check/base/synthetic.h"
#include "scenario/scenario.h"

namespace lanternhall::scenario {

inline size_t bytes_in(double kbps, double seconds) {
  constexpr double kBytesPerKilobit = 125;
  return std::max<size_t>(check::kStampBytes, std::lround(kbps * kBytesPerKilobit * seconds));
}

// In bytes, for one encoding. Its bitrate includes the regular keyframes.
struct FrameSizes {
  FrameSizes(const CallGroup& group, double kbps)
      : period(std::clamp<long>(std::lround(group.fps * group.keyframe_s), 1, UINT16_MAX)) {
    const double mean = bytes_in(kbps, period / group.fps / (period - 1.0 + group.keyframe_ratio));
    keyframe = mean * group.keyframe_ratio;
    even = odd = mean;
    const uint32_t odds = period / 2;
    const uint32_t evens = period - 1 - odds;
    if (group.layers_kbps.empty() || evens == 0) return;
    // The odd frames can be dropped. Keyframes may be so large that the rest cannot be that small.
    constexpr double kKeptShare = 0.6;
    const double others = mean * (period - 1);
    even = std::max((kKeptShare * (keyframe + others) - keyframe) / evens, mean / 2);
    odd = (others - even * evens) / odds;
  }

  double of(uint16_t since_keyframe) const {
    if (since_keyframe == 0) return keyframe;
    return since_keyframe % 2 == 0 ? even : odd;
  }

  uint32_t period;  // frames from one regular keyframe to the next
  double keyframe;
  double even;
  double odd;
};

}  // namespace lanternhall::scenario
