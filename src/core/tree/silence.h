#pragma once

#include "core/link/transport.h"

namespace lanternhall::tree {

// How long a parent may be silent before loss and jitter no longer explain it.
class SilenceGauge {
 public:
  // Call with each pause between the parent's datagrams.
  void observe(Duration pause, Time now) {
    if (pause > kNotable) record(pause, now);
  }
  Duration limit(const Contact& parent, Time now) const;

 private:
  static constexpr Duration kNotable = 70ms;

  void record(Duration pause, Time now);
  double decay(Time now) const;

  // Decaying sums over the notable pauses.
  double count_ = 0;
  double excess_ms_ = 0;
  double largest_ms_ = 0;
  Time updated_ = kLongAgo;
};

}  // namespace lanternhall::tree
