#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace lanternhall::flow {

// Detects, from the lateness of a contact's datagrams, that the contact sends more than its link
// now carries. The queue then grows from one datagram to the next. By contrast, a longer route adds
// its delay in one step, and the datagrams that a stall has held back are less and less late.
class Lag {
 public:
  // A sender's own pacer lets video queue for half as long.
  static constexpr Duration kLate = 40ms;

  void note(Time now, Duration lateness) {
    if (lateness < kLate) {
      *this = {};
    } else if (late_since_ == kNever) {
      late_since_ = now;
      first_lateness_ = lateness;
    } else if (lateness >= first_lateness_ + kGrowth) {
      since_ = std::min(since_, now);
    }
  }

  // When the queue was seen to grow, or kNever.
  Time since() const { return since_; }
  // The queue has grown, or the lateness is too recent for growth to have shown.
  bool is_likely(Time now) const {
    return since_ != kNever || (late_since_ != kNever && now - late_since_ < kShowsWithin);
  }

 private:
  static constexpr Duration kGrowth = 20ms;
  static constexpr Duration kShowsWithin = 60ms;

  Time late_since_ = kNever;
  Duration first_lateness_{};
  Time since_ = kNever;
};

}  // namespace lanternhall::flow
