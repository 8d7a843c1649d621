#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>

#include "core/base/ids.h"
#include "core/base/random.h"

namespace lanternhall::scenario {

// A seed of its own for one purpose, so that one part's draws never shift another's.
inline uint64_t derive(uint64_t seed, std::initializer_list<uint64_t> path) {
  for (const uint64_t step : path) seed = Random(Random(seed).next() ^ step).next();
  return seed;
}

template <class Integers>
uint64_t digest_with(uint64_t digest, const Integers& values) {
  for (const auto value : values) {
    digest = derive(digest, {static_cast<std::make_unsigned_t<decltype(value)>>(value)});
  }
  return digest;
}

// The wait for the next moment of a Poisson process.
inline Duration exponential(Random& random, Duration mean) {
  return scaled(mean, -std::log1p(-random.unit()));
}

inline Duration mean_wait(double per_minute) {
  constexpr double kRarest = 1e-9;  // keeps the longest wait within a Duration
  return scaled(1min, 1 / std::max(per_minute, kRarest));
}

inline Secret draw_secret(Random random) {
  Secret secret;
  for (uint8_t& byte : secret) byte = static_cast<uint8_t>(random.next());
  return secret;
}

}  // namespace lanternhall::scenario
