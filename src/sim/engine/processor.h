#pragma once

#include <algorithm>

#include "scenario/plan.h"

namespace lanternhall::sim {

// The time that a browser spends on datagrams. Each passes several threads, and the busiest of
// those handles them one after another, in both directions. A native program's cost is a twelfth of
// that, and is left out.
class Processor {
 public:
  // A browser drops what would wait longer than this.
  static constexpr Duration kLongestBacklog = 500ms;
  // No phone has been measured.
  static constexpr int kPhoneIsSlower = 3;

  explicit Processor(scenario::Client client)
      : slowness_(client == scenario::Client::kProgram ? 0
                  : client == scenario::Client::kPhone ? kPhoneIsSlower
                                                       : 1) {}

  // That fill a page's processor.
  double datagrams_per_second() const { return 1 / to_seconds(slowness_ * kForEach); }
  Duration backlog(Time now) const { return std::max(busy_until_, now) - now; }
  // Takes on one datagram, and returns how long that waits for those before it.
  Duration take(Time now) {
    const Duration wait = backlog(now);
    busy_until_ = now + wait + slowness_ * kForEach;
    return wait;
  }

 private:
  // A relay in Chromium has been seen to handle 10,000 a second. Their size makes no difference.
  static constexpr Duration kForEach = 100us;

  int slowness_;
  Time busy_until_ = kLongAgo;
};

}  // namespace lanternhall::sim
