#include "core/tree/silence.h"

#include <algorithm>
#include <cmath>

#include "core/media/media.h"

namespace lanternhall::tree {
namespace {

// Chance that independent loss alone swallows the heartbeats of one whole limit.
constexpr double kFalseAlarm = 1e-4;
constexpr double kFewestHeartbeats = 2;
constexpr Duration kLongestJitter = 60ms;
constexpr Duration kMemory = 15s;
// One stall says nothing about the next. Only pauses that keep coming raise the limit, up to this
// many times their mean without the largest.
constexpr double kPausesIgnored = 2;
constexpr double kPausesForFullWeight = 5;
constexpr double kMeansOfCover = 9;
constexpr Duration kLongestLimit = 2s;

}  // namespace

double SilenceGauge::decay(Time now) const {
  return std::exp(-to_seconds(now - updated_) / to_seconds(kMemory));
}

void SilenceGauge::record(Duration pause, Time now) {
  const double kept = decay(now);
  count_ = count_ * kept + 1;
  const double excess_ms = to_ms(std::min(pause, kLongestLimit) - kNotable);
  excess_ms_ = excess_ms_ * kept + excess_ms;
  largest_ms_ = std::max(largest_ms_ * kept, excess_ms);
  updated_ = now;
}

Duration SilenceGauge::limit(const Contact& parent, Time now) const {
  const double loss = std::clamp<double>(parent.loss, kFalseAlarm, 0.9);
  const double heartbeats = std::max(kFewestHeartbeats, std::log(kFalseAlarm) / std::log(loss));
  Duration limit = scaled(kHeartbeatInterval, heartbeats) + kHeartbeatInterval / 2 +
                   std::min(parent.round_trip_spread, kLongestJitter);
  if (count_ > kPausesIgnored) {
    const double weight = std::clamp(
        (count_ * decay(now) - kPausesIgnored) / (kPausesForFullWeight - kPausesIgnored), 0., 1.);
    const double mean_ms = (excess_ms_ - largest_ms_) / (count_ - 1);
    limit = std::max(limit, kNotable + scaled(1ms, weight * kMeansOfCover * mean_ms));
  }
  return std::min(limit, kLongestLimit);
}

}  // namespace lanternhall::tree
