#pragma once

#include "core/base/random.h"
#include "core/boundary/config.h"
#include "core/boundary/driver.h"
#include "core/boundary/stats.h"

namespace lanternhall {

// What all parts of one peer share. `now` is set once for each input.
struct Context {
  PeerConfig config;
  Driver& driver;
  Time now;
  Random random;
  Counters counters;
  Devices devices;
};

}  // namespace lanternhall
