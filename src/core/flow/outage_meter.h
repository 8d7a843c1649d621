#pragma once

#include "core/base/time.h"

namespace lanternhall::flow {

// The mean length of a path's bursts of loss and its stalls, if they keep coming. One stall says
// nothing about the next.
class OutageMeter {
 public:
  // Shorter pauses are a frame's interval, or a few datagrams lost by chance.
  static constexpr Duration kNotable = 70ms;

  // A notable pause in a steady stream has just ended. One that overlaps the last is the same one.
  void record(Time now, Duration pause);
  Duration mean(Time now) const;

 private:
  double decay(Time now) const;

  // Decaying sums. Lengths fall off exponentially, so the excess has the mean of the whole.
  double count_ = 0;
  double excess_ms_ = 0;
  double largest_ms_ = 0;
  Time updated_ = kLongAgo;
};

}  // namespace lanternhall::flow
