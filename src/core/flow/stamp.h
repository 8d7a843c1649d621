#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace lanternhall::flow {

// A clock reading that wraps every 16 s. Only differences mean anything.
using Stamp = uint16_t;
inline constexpr Duration kStampUnit = 250us;

constexpr Stamp stamp_of(Time time) {
  return static_cast<Stamp>(time.time_since_epoch() / kStampUnit);
}

constexpr Duration stamp_difference(Stamp later, Stamp earlier) {
  return static_cast<int16_t>(later - earlier) * kStampUnit;
}

}  // namespace lanternhall::flow
