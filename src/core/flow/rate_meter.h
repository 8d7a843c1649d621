#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace lanternhall::flow {

constexpr double kbps_of(size_t bytes, Duration span) {
  return static_cast<double>(bytes) * 8 / to_ms(span);
}

// Counts bytes, and keeps their mean rate.
class RateMeter {
 public:
  void add(size_t bytes) { bytes_ += bytes; }
  // The bytes of the sample that is still being counted.
  size_t bytes() const { return bytes_; }
  // Ends a sample that has lasted `span`, and returns its rate. The mean goes back about as far as
  // `memory`.
  double sample(Duration span, Duration memory = {}) {
    const double kbps = kbps_of(std::exchange(bytes_, 0), span);
    mean_kbps_ += (kbps - mean_kbps_) * to_ms(span) / to_ms(std::max(span, memory));
    return kbps;
  }
  void discard_sample() { bytes_ = 0; }
  double kbps() const { return mean_kbps_; }

 private:
  size_t bytes_ = 0;
  double mean_kbps_ = 0;
};

}  // namespace lanternhall::flow
