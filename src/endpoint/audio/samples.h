#pragma once

#include <span>
#include <vector>

#include "core/base/time.h"

// Sound is mono at 48 kHz, between -1 and 1, except at the sound card and within a decoder.
namespace lanternhall::endpoint {

using Sound = std::vector<float>;
using SoundView = std::span<const float>;
using Samples = int64_t;

inline constexpr uint32_t kSampleHz = 48'000;

constexpr Samples samples_in(Duration span, uint32_t hz = kSampleHz) { return span * hz / 1s; }
constexpr Duration length_of(Samples samples, uint32_t hz = kSampleHz) {
  return Duration{1s} * (samples / hz) + Duration{1s} * (samples % hz) / hz;
}

// Sound is mixed this much at a time.
inline constexpr Samples kBlock = samples_in(10ms);

}  // namespace lanternhall::endpoint
