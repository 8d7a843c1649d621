#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace lanternhall {

// SplitMix64: the same draws from a seed on every platform. For jitter and choices, never for keys.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }

  uint64_t below(uint64_t bound) { return next() % bound; }
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return unit() < probability; }
  Duration between(Duration low, Duration high) { return low + scaled(high - low, unit()); }
  Duration jittered(Duration mean) { return scaled(mean, 0.75 + 0.5 * unit()); }

 private:
  uint64_t state_;
};

}  // namespace lanternhall
