#pragma once

#include <bit>

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// One scale for how well a picture is carried. 0 is not at all; then each size at half and at full
// frame rate, so that level n adds lane n - 1.
using Level = uint8_t;
inline constexpr Level kLowest = 1;
inline constexpr Level kSmallest = 2;  // at its full frame rate
// Everyone gets a talker this good before anyone gets it better.
inline constexpr Level kFair = 4;
inline constexpr Level kBest = kLanes;

// A set of one track's lanes, a bit for each.
using Lanes = uint8_t;
inline constexpr Lanes kAllLanes = (1 << kLanes) - 1;
inline constexpr Lanes kBaseLanes = 0b010101;

constexpr Lanes bit_of(Lane lane) { return static_cast<Lanes>(1 << lane); }
constexpr Lanes lanes_of_size(size_t size) { return static_cast<Lanes>(0b11 << base_lane(size)); }
constexpr Lanes lanes_at(Level level) {
  if (level == 0) return 0;
  return bit_of(level - 1) | bit_of(base_lane(size_of(level - 1)));
}
constexpr Level level_of(Lanes lanes) { return static_cast<Level>(std::bit_width(lanes)); }

constexpr Lanes lanes_above(Lanes lanes) { return kAllLanes >> level_of(lanes) << level_of(lanes); }

// The lanes that serve those who want `wanted`, if none may exceed `cap`. Each gets the best that
// is offered up to its wish, or else the least above it.
constexpr Lanes fit(Lanes wanted, Level cap, Lanes offered) {
  const auto up_to = [](Level level) { return static_cast<Lanes>((1 << level) - 1); };
  offered &= up_to(cap);
  if (offered == 0) return 0;
  Lanes lanes = 0;
  for (size_t size = 0; size < kMaxLayers; ++size) {
    const Level wish = level_of(wanted & lanes_of_size(size));
    if (wish == 0) continue;
    const Level served = level_of(offered & up_to(wish));
    lanes |= lanes_at(served > 0 ? served : static_cast<Level>(std::countr_zero(offered) + 1));
  }
  return lanes & offered;
}

}  // namespace lanternhall::media
