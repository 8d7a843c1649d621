#pragma once

#include "core/base/time.h"

namespace lanternhall::flow {

// Measures the queue on this peer's own link that is worth telling the call about, which is one
// that remains after every sender has backed off. Roles move because of this figure, so it is
// coarse and falls slowly. The more often the queue has come back, the more slowly it falls.
class LagMeter {
 public:
  Duration lag() const { return lag_; }

  void review(Time now, Duration queue) {
    queued_since_ = queue >= kWorthTelling ? std::min(queued_since_, now) : kNever;
    if (queued_since_ <= now - kOutlasts) {
      if (lag_ == Duration{}) {
        const bool again = now - seen_at_ < kLongestMemory + memory_;
        memory_ = again ? std::min(kMemoryGrowth * memory_, kLongestMemory) : kFirstMemory;
      }
      if (queue > 2 * lag_) lag_ = queue;
      seen_at_ = now;
    } else if (now - seen_at_ > memory_) {
      lag_ = {};
    }
  }

 private:
  static constexpr Duration kWorthTelling = 52ms;
  static constexpr Duration kOutlasts = 700ms;
  static constexpr Duration kFirstMemory = 8s;
  static constexpr Duration kLongestMemory = 120s;
  static constexpr int kMemoryGrowth = 4;

  Duration lag_{};
  Duration memory_ = kFirstMemory;
  Time queued_since_ = kNever;
  Time seen_at_ = kLongAgo;
};

}  // namespace lanternhall::flow
