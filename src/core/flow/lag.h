#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace lanternhall::flow {

// Tells from the lateness of a contact's datagrams that it sends more than its link now carries.
// Such a queue grows from one datagram to the next. A longer route comes in one step, and the
// datagrams that a stall has held are ever less late.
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
  // It has grown, or has yet to have the time for that.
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
