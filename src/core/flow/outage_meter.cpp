#include "core/flow/outage_meter.h"

#include <cmath>

namespace lanternhall::flow {
namespace {

constexpr Duration kMemory = 15s;
constexpr Duration kLongestCounted = 2s;
constexpr double kPausesIgnored = 2;
constexpr double kPausesForFullWeight = 5;

}  // namespace

double OutageMeter::decay(Time now) const {
  return std::exp(-to_seconds(now - updated_) / to_seconds(kMemory));
}

void OutageMeter::record(Time now, Duration pause) {
  if (now - pause / 2 < updated_) return;
  const double kept = decay(now);
  const double excess_ms = to_ms(std::min(pause, kLongestCounted) - kNotable);
  count_ = count_ * kept + 1;
  excess_ms_ = excess_ms_ * kept + excess_ms;
  largest_ms_ = std::max(largest_ms_ * kept, excess_ms);
  updated_ = now;
}

Duration OutageMeter::mean(Time now) const {
  if (count_ <= kPausesIgnored) return {};
  const double weight = std::clamp(
      (count_ * decay(now) - kPausesIgnored) / (kPausesForFullWeight - kPausesIgnored), 0., 1.);
  return scaled(1ms, weight * (excess_ms_ - largest_ms_) / (count_ - 1));
}

}  // namespace lanternhall::flow
