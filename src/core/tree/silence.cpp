#include "core/tree/silence.h"

#include <algorithm>
#include <cmath>

#include "core/media/feed_gate.h"

namespace lanternhall::tree {
namespace {

// Loss alone should reach the limit about once in this long.
constexpr Duration kFalseAlarmEvery = 15min;
constexpr Duration kMemory = 30s;
constexpr Duration kShortestLimit = 3 * kHeartbeatInterval;
constexpr Duration kLongestLimit = 2s;
constexpr Duration kLongestJitter = 60ms;
// One lost datagram makes no longer pause.
constexpr Duration kBurst = 45ms;
// One outage says little about the next, so a pause counts for at most this many of the mean.
constexpr double kLargestSurprise = 4;
// Datagrams come in clumps, such as a frame's.
constexpr int kClumping = 2;

}  // namespace

double SilenceGauge::decay(Time now) const {
  return std::exp(-to_seconds(now - updated_) / to_seconds(kMemory));
}

// A stall holds datagrams back and loses none. It cannot be told from a death, so it is not learnt.
void SilenceGauge::observe(Duration pause, uint32_t lost, Time now) {
  pause = std::min(pause, (lost + 1) * kHeartbeatInterval);
  spacing_ += (pause / (lost + 1) - spacing_) / 32;
  if (pause <= kBurst) return;
  const double kept = decay(now);
  const double usual_ms = std::max(excess_ms_ * kept / (bursts_ * kept + 1), to_ms(kBurst) / 2);
  bursts_ = bursts_ * kept + 1;
  excess_ms_ = excess_ms_ * kept + std::min(to_ms(pause - kBurst), kLargestSurprise * usual_ms);
  updated_ = now;
}

Duration SilenceGauge::limit(const Contact& parent, Time now) const {
  const Duration interval = std::min(kClumping * spacing_ + 1ms, kHeartbeatInterval);
  const double in_a_row = std::log(to_ms(interval) / to_ms(kFalseAlarmEvery)) /
                          std::log(std::clamp<double>(parent.loss, 1e-6, 0.9));
  const Duration independent = std::max(scaled(interval, in_a_row + 0.5), kShortestLimit) +
                               std::min(parent.round_trip_spread, kLongestJitter);
  // The lengths of bursts are taken as exponential.
  const double bursts = bursts_ * decay(now);
  const double expected = bursts * to_ms(kFalseAlarmEvery) / to_ms(kMemory);
  const double mean_ms = excess_ms_ * decay(now) / (bursts + 1);
  const Duration bursty = kBurst + scaled(1ms, mean_ms * std::log1p(expected));
  return std::min(std::max(independent, bursty), kLongestLimit);
}

}  // namespace lanternhall::tree
