#pragma once

#include "core/base/time.h"

namespace lanternhall::sim {

// One machine's boot clock: it started at its own moment, and runs at its own rate.
class DriftingClock {
 public:
  DriftingClock() = default;
  DriftingClock(Duration offset, double drift_ppm) : offset_(offset), drift_(drift_ppm / 1e6) {}

  Time read(Time truth) const { return truth + offset_ + scaled(truth.time_since_epoch(), drift_); }

  // The first true instant at which the clock reads `local` or more.
  Time reaches(Time local) const {
    constexpr Duration kRounding = 2us;
    Time truth{scaled(local.time_since_epoch() - offset_, 1 / (1 + drift_)) - kRounding};
    while (read(truth) < local) truth += 1us;
    return truth;
  }

 private:
  Duration offset_{};
  double drift_ = 0;
};

}  // namespace lanternhall::sim
