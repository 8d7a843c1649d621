#include "core/tree/silence.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/media/feed_gate.h"

namespace lanternhall::tree {
namespace {

// Loss alone should reach the limit about once in this long.
constexpr Duration kFalseAlarmEvery = 15min;
constexpr Duration kMemory = 30s;
// When bursts begin, the first few may be short by chance. They count as if a long one were among
// them.
constexpr Duration kOnset = 2s;
constexpr Duration kCaution = 100ms;
constexpr Duration kShortestLimit = 3 * kHeartbeatInterval;
constexpr Duration kLongestLimit = 2s;
constexpr Duration kLongestJitter = 60ms;
// One lost datagram makes no longer pause.
constexpr Duration kBurst = 45ms;
// One outage says little about the next, so a pause counts for at most this many of the mean.
constexpr double kLargestSurprise = 4;
constexpr double kAlarmsIgnored = 1.2;
constexpr double kMostAlarms = 8;
constexpr Duration kLongestStall = 700ms;
// Datagrams come in clumps, such as a frame's.
constexpr int kClumping = 2;

double decay(Duration age, Duration memory) {
  return std::exp(-to_seconds(age) / to_seconds(memory));
}

}  // namespace

void SilenceGauge::on_false_alarm(Duration silence, double weight, Time now) {
  if (silence > kLongestStall) return;
  const double kept = decay(now - std::exchange(alarmed_at_, now), kMemory);
  false_alarms_ = std::min(false_alarms_ * kept + weight, kMostAlarms);
  longest_stall_ = std::max(scaled(longest_stall_, kept), silence);
}

bool SilenceGauge::stalls(Time now) const {
  return false_alarms_ * decay(now - alarmed_at_, kMemory) > kAlarmsIgnored;
}

// A stall holds datagrams back and loses none. It is learnt only from false alarms that recur.
void SilenceGauge::observe(Duration pause, uint32_t lost, Time now, bool own) {
  // Once the limit covers the stalls they cause no alarms, but they have not stopped.
  if (lost == 0 && pause > kShortestLimit && stalls(now)) on_false_alarm(pause, 1, now);
  pause = std::min(pause, (lost + 1) * kHeartbeatInterval);
  spacing_ += (pause / (lost + 1) - spacing_) / 32;
  // The standby already explains this peer's own bursts, so only long ones are taken as a sign of
  // the times. Lengths are exponential, so the excess over any threshold has the same mean.
  const Duration excess = pause - (own ? 2 : 1) * kBurst;
  if (excess <= Duration{}) return;
  const double kept = decay(now - updated_, kMemory);
  const double usual_ms = std::max(excess_ms_ * kept / (bursts_ * kept + 1), to_ms(kBurst) / 2);
  bursts_ = bursts_ * kept + 1;
  recent_bursts_ = recent_bursts_ * decay(now - updated_, kOnset) +
                   std::min(to_ms(pause) / to_ms(kBurst) - 1, 2.);
  excess_ms_ = excess_ms_ * kept + std::min(to_ms(excess), kLargestSurprise * usual_ms);
  updated_ = now;
}

Duration SilenceGauge::limit(const Contact& parent, Time now) const {
  const Duration interval = std::min(kClumping * spacing_ + 1ms, kHeartbeatInterval);
  const double in_a_row = std::log(to_ms(interval) / to_ms(kFalseAlarmEvery)) /
                          std::log(std::clamp<double>(parent.loss, 1e-6, 0.9));
  const Duration independent = std::max(scaled(interval, in_a_row + 0.5), kShortestLimit) +
                               std::min(parent.round_trip_spread, kLongestJitter);
  // The lengths of bursts are taken as exponential.
  const double bursts = bursts_ * decay(now - updated_, kMemory);
  const double run = std::max(recent_bursts_ * decay(now - updated_, kOnset) - 1, 0.);
  const double a_second = std::max(bursts / to_seconds(kMemory), run / to_seconds(kOnset));
  const double expected = a_second * to_seconds(kFalseAlarmEvery);
  const double caution_ms = std::min(2 * run, 1.) * to_ms(kCaution);
  const double mean_ms =
      (excess_ms_ * decay(now - updated_, kMemory) + caution_ms) / (bursts + 0.25);
  const Duration bursty = kBurst + scaled(1ms, mean_ms * std::log1p(expected));
  const Duration stalling = stalls(now) ? longest_stall_ + 2 * kHeartbeatInterval : Duration{};
  return std::min(std::max({independent, bursty, stalling}), kLongestLimit);
}

}  // namespace lanternhall::tree
