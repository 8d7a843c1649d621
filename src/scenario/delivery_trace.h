#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace lanternhall::scenario {

// A recorded link, as Mahimahi plays it: moments at which kBytes may pass, repeated for ever.
// Chances are numbered on across the repeats.
class DeliveryTrace {
 public:
  static constexpr double kBytes = 1500;

  // Sorted. The last is above 0, and is the period.
  explicit DeliveryTrace(std::vector<uint32_t> times_ms) : times_ms_(std::move(times_ms)) {}

  const std::vector<uint32_t>& times_ms() const { return times_ms_; }
  double period_ms() const { return times_ms_.back(); }
  double mean_kbps() const {
    return static_cast<double>(times_ms_.size()) * kBytes * 8 / period_ms();
  }
  uint64_t ms_of(uint64_t chance) const {
    return chance / times_ms_.size() * times_ms_.back() + times_ms_[chance % times_ms_.size()];
  }
  uint64_t first_chance_from(uint64_t ms) const {
    // The last moment of one repeat is also the first instant of the next.
    const uint64_t repeat = ms == 0 ? 0 : (ms - 1) / times_ms_.back();
    const auto within = std::ranges::lower_bound(times_ms_, ms - repeat * times_ms_.back());
    return repeat * times_ms_.size() + (within - times_ms_.begin());
  }

 private:
  std::vector<uint32_t> times_ms_;
};

}  // namespace lanternhall::scenario
