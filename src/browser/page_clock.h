#pragma once

#include <optional>
#include <utility>

#include "core/base/time.h"

namespace lanternhall::browser {

// Leases need a clock that counts time asleep, and a browser has none: its steady clock stops on
// most systems, and its wall clock can be set. So this adds each forward leap of the wall clock to
// the steady clock. A wall clock that is set forward looks like a sleep, which only ends leases
// early.
class PageClock {
 public:
  Time read(Duration steady, Duration wall) {
    const Duration lead = wall - steady;
    const Duration leap = lead - std::exchange(lead_, lead).value_or(lead);
    if (leap > kLeastSleep) slept_ += leap;
    return Time{steady + slept_};
  }

 private:
  // Browsers blur both clocks, by up to 100 ms.
  static constexpr Duration kLeastSleep = 250ms;

  std::optional<Duration> lead_;
  Duration slept_{};
};

}  // namespace lanternhall::browser
