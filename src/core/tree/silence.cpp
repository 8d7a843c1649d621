#include "core/tree/silence.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/media/feed_gate.h"
#include "core/media/wire/messages.h"

namespace lanternhall::tree {
namespace {

// Loss alone should reach the limit about once in this long.
constexpr Duration kFalseAlarmEvery = 15min;
constexpr Duration kLongestJitter = 60ms;

// A Wi-Fi link that scans for networks soon shows it, but may then scan only every few minutes.
constexpr Duration kSteadyAfter = 30s;
constexpr Duration kSteadyAgainAfter = 5min;
constexpr Duration kPauseMemory = 1min;
constexpr double kBeyondLongestPause = 1.5;

// One lost datagram causes no pause longer than this.
constexpr Duration kBurst = 45ms;
// If it took several datagrams, a pause of this length is a burst too.
constexpr Duration kShortBurst = 35ms;
constexpr Duration kMostForOneBurst = 50ms;
// Wi-Fi and mobile links have a short burst now and then, which foretells no longer one.
constexpr Duration kOrdinaryBurst = 150ms;
constexpr Duration kOrdinaryBurstsApart = 3s;
constexpr Duration kBurstMemory = 30s;
// When bursts begin, the first few may be short by chance. They count as if a long one were among
// them.
constexpr Duration kOnset = 2s;
constexpr Duration kCaution = 100ms;
constexpr Duration kLongestForShortBursts = media::kPlayable + 100ms;
constexpr double kBeyondLongestBurst = 1.3;
constexpr double kBeyondMeanBurst = 5;
// One outage says little about the next, so a pause counts as at most this many times the mean.
constexpr double kLargestSurprise = 4;

constexpr Duration kStallMemory = 25s;
constexpr Duration kLongestStall = 700ms;
// Waiting out a longer stall loses more media than a change of parent would.
constexpr Duration kLongestBorne = media::kPlayable - 2 * kHeartbeatInterval;
constexpr double kStallsIgnored = 1.2;
constexpr double kMostStalls = 8;
constexpr double kConvincingStalls = 3;

double decay(Duration age, Duration memory) {
  return std::exp(-to_seconds(age) / to_seconds(memory));
}

}  // namespace

void SilenceGauge::observe(const Pause& pause, Time now) {
  const Duration by_loss = std::min(pause.length, (pause.lost + 1) * kHeartbeatInterval);
  spacing_ += (by_loss / (pause.lost + 1) - spacing_) / 32;
  if (steady_from_ == kNever) steady_from_ = now + kSteadyAfter;
  if (pause.length > kHeartbeatInterval) note_pause(pause.length, now);
  if (pause.lost >= kFewestMissed && by_loss > kShortBurst) {
    const Duration lost = std::min(by_loss - kHeartbeatInterval, kMostForOneBurst);
    const bool is_ordinary = now - lost_at_ > kOrdinaryBurstsApart && by_loss < kOrdinaryBurst;
    lost_in_bursts_ = lost_in_bursts(now) + (is_ordinary ? Duration{} : lost);
    lost_at_ = now;
  }
  if (by_loss > kBurst) note_burst({by_loss, pause.lost, pause.own}, now);
  const bool stall = pause.length - by_loss > (kFewestMissed - 1) * kHeartbeatInterval;
  // Once the limit covers the stalls they cause no alarms, but they have not stopped.
  if (stall && !pause.own)
    note_stall(pause.length, pause.foretold || patience(now) > Duration{}, now);
}

void SilenceGauge::skip(Duration length, Time now) {
  if (steady_from_ != kNever && steady_from_ > now - length) steady_from_ += length;
}

void SilenceGauge::on_false_alarm(const Pause& pause, bool took_over, Time now) {
  if (pause.length > kLongestStall) return;
  steady_from_ = now + kSteadyAgainAfter;
  if (2 * (pause.lost + 1) * spacing_ > pause.length) note_burst(pause, now);
  note_stall(pause.length, took_over, now);
}

void SilenceGauge::note_pause(Duration length, Time now) {
  const double kept = decay(now - std::exchange(longest_pause_at_, now), kPauseMemory);
  longest_pause_ = std::max(scaled(longest_pause_, kept), length);
  if (length > kFewestMissed * kHeartbeatInterval) steady_from_ = now + kSteadyAgainAfter;
}

Duration SilenceGauge::hiccup(Time now) const {
  constexpr Duration kLongest = kScan + kHeartbeatInterval;
  if (now < steady_from_) return kLongest;
  const double kept = decay(now - longest_pause_at_, kPauseMemory);
  return std::clamp(scaled(longest_pause_, kBeyondLongestPause * kept), 2 * kHeartbeatInterval,
                    kLongest);
}

Duration SilenceGauge::lost_in_bursts(Time now) const {
  return scaled(lost_in_bursts_, decay(now - lost_at_, kOnset));
}

void SilenceGauge::note_stall(Duration length, bool convincing, Time now) {
  if (length > kLongestStall) return;
  const double kept = decay(now - std::exchange(stalled_at_, now), kStallMemory);
  stalls_ = std::clamp(stalls_ * kept + 1, convincing ? kConvincingStalls : 0, kMostStalls);
  longest_stall_ = std::max(scaled(longest_stall_, kept), length);
}

// The more stalls there have been, the likelier a longer one.
Duration SilenceGauge::patience(Time now) const {
  const double stalls = stalls_ * decay(now - stalled_at_, kStallMemory);
  if (stalls <= kStallsIgnored) return {};
  const Duration borne = std::min(longest_stall_ + 2 * kHeartbeatInterval, kLongestBorne);
  return scaled(borne, 1 + std::max(stalls - kConvincingStalls, 0.) / 2);
}

// The standby already exposes bursts on this peer's own link, so only long ones of those count. The
// lengths are exponentially distributed, so the excess over any threshold has the same mean.
void SilenceGauge::note_burst(const Pause& pause, Time now) {
  const Duration excess = pause.length - (pause.own ? 2 : 1) * kBurst;
  if (excess <= Duration{}) return;
  const Duration age = now - std::exchange(burst_at_, now);
  const double kept = decay(age, kBurstMemory);
  const double usual_ms = std::max(excess_ms_ * kept / (bursts_ * kept + 1), to_ms(kBurst) / 2);
  bursts_ = bursts_ * kept + 1;
  recent_bursts_ =
      recent_bursts_ * decay(age, kOnset) + std::min(to_ms(pause.length) / to_ms(kBurst) - 1, 2.);
  excess_ms_ = excess_ms_ * kept + std::min(to_ms(excess), kLargestSurprise * usual_ms);
  longest_burst_ = std::max(scaled(longest_burst_, kept), pause.length);
}

Duration SilenceGauge::limit_for_bursts(Time now) const {
  const double kept = decay(now - burst_at_, kBurstMemory);
  const double bursts = bursts_ * kept;
  const double run = std::max(recent_bursts_ * decay(now - burst_at_, kOnset) - 1, 0.);
  const double a_second = std::max(bursts / to_seconds(kBurstMemory), run / to_seconds(kOnset));
  // If bursts go on for long, an estimate of their mean that is too low gets many chances to raise
  // a false alarm. So the margin grows with their number.
  const double margin = std::max(bursts / 2, 1.);
  const double expected = a_second * to_seconds(kFalseAlarmEvery) * margin;
  const double caution_ms = std::min(2 * run, 1.) * to_ms(kCaution);
  const double mean_ms = (excess_ms_ * kept + caution_ms) / (bursts + 0.25);
  const Duration tail = kBurst + scaled(1ms, mean_ms * std::log1p(expected));
  // The mean of a few dozen bursts is off by a fifth, and the tail multiplies that error. So the
  // limit goes far beyond media's deadline only if real bursts have come near it.
  return std::min(
      tail, std::max({kLongestForShortBursts, scaled(longest_burst_, kBeyondLongestBurst * kept),
                      scaled(1ms, kBeyondMeanBurst * mean_ms * (1 - 1 / (bursts + 1)))}));
}

bool SilenceGauge::is_calm(Time now) const {
  constexpr double kOrdinaryBursts = 2;
  return bursts_ * decay(now - burst_at_, kBurstMemory) <= kOrdinaryBursts &&
         limit_for_bursts(now) < media::kLongestTrip && patience(now) == Duration{};
}

Duration SilenceGauge::limit(const Contact& parent, Duration interval, Duration least,
                             Time now) const {
  const double in_a_row = std::log(to_ms(interval) / to_ms(kFalseAlarmEvery)) /
                          std::log(std::clamp<double>(parent.loss, 1e-6, 0.9));
  // Datagrams come in clumps, such as a frame's, so a pause may begin and end between two.
  const Duration dense = scaled(spacing_, in_a_row) + 2 * interval;
  const Duration independent = std::max(std::min(scaled(interval, in_a_row + 0.5), dense), least) +
                               std::min(parent.round_trip_spread, kLongestJitter);
  return std::min(std::max({independent, limit_for_bursts(now), patience(now)}), kLongestLimit);
}

}  // namespace lanternhall::tree
