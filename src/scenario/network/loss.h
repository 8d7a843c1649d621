#pragma once

#include "scenario/draws.h"
#include "scenario/scenario.h"

namespace lanternhall::scenario {

// Loses a share of the datagrams that go one way: a two-state chain, stepped by datagram or by
// time.
class LossProcess {
 public:
  LossProcess(const Loss& loss, Random random, Time now) : random_(random), changes_at_(now) {
    if (loss.share <= 0) return;
    losing_ = random_.chance(loss.share);
    if (loss.share >= 1) {
      keep_losing_ = 1;
    } else if (loss.burst_ms > 0) {
      mean_burst_ = std::max<Duration>(from_ms(loss.burst_ms), kShortestBurst);
      mean_calm_ = scaled(mean_burst_, std::min((1 - loss.share) / loss.share, kLongestCalm));
      changes_at_ += exponential(random_, losing_ ? mean_burst_ : mean_calm_);
    } else {
      // Independent losses already come 1 / (1 - share) in a row, so that is the least burst.
      const double burst = std::max(loss.burst, 1 / (1 - loss.share));
      keep_losing_ = 1 - 1 / burst;
      start_losing_ = loss.share / (burst * (1 - loss.share));
    }
  }

  bool loses(Time now) {
    if (mean_burst_ > 0us) {
      while (changes_at_ <= now) {
        losing_ = !losing_;
        changes_at_ += exponential(random_, losing_ ? mean_burst_ : mean_calm_);
      }
    } else if (keep_losing_ > 0) {
      losing_ = random_.chance(losing_ ? keep_losing_ : start_losing_);
    }
    return losing_;
  }

 private:
  static constexpr Duration kShortestBurst = 100us;
  static constexpr double kLongestCalm = 1e9;  // in bursts

  Random random_;
  bool losing_ = false;
  double start_losing_ = 0;
  double keep_losing_ = 0;
  Duration mean_burst_{};
  Duration mean_calm_{};
  Time changes_at_;
};

}  // namespace lanternhall::scenario
