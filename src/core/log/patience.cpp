#include "core/log/patience.h"

#include <cmath>

#include "core/log/codec.h"

namespace lanternhall::control {
namespace {

// Wi-Fi stalls come minutes apart and mostly end within this, so patience up to it is kept for
// long. Anything more was for trouble that has to go on showing itself.
constexpr Duration kLongestStall = 450ms;
constexpr Duration kStallHalfLife = 10min;
constexpr Duration kTroubleHalfLife = 15s;

constexpr Duration kOrdinaryGap = 125ms;
constexpr Duration kGapMemory = 30s;
// Fewer gaps are a stall or two, which say little of the next one's length.
constexpr double kGapsIgnored = 3;
constexpr double kGapsForFullWeight = 8;
constexpr Duration kBetweenFalseAlarms = 4h;

Duration decayed(Duration amount, Duration age, Duration half_life) {
  return scaled(amount, std::exp2(-to_seconds(age) / to_seconds(half_life)));
}

}  // namespace

void Patience::follow(Duration hosts_value) {
  value_ = std::clamp(hosts_value, kLeastPatience, kMostPatience);
}

void Patience::begin_leading(Time now) {
  learned_ = value_;
  learned_at_ = now;
  last_renewal_ = kLongAgo;
}

void Patience::on_renewal(Time now) {
  const Duration gap = now - last_renewal_;
  last_renewal_ = now;
  if (gap > kOrdinaryGap && gap < kMostPatience) gaps_[next_gap_++ % gaps_.size()] = {now, gap};
  follow(std::max(for_false_alarms(now), for_recurring_gaps(now)));
}

// A stall may release the replies that it held just ahead of the news of a new term.
Duration Patience::latest_silence(Time now) const {
  Duration silence = now - last_renewal_;
  for (const Gap& gap : gaps_) {
    if (now - gap.ended < kLongestStall) silence = std::max(silence, gap.length);
  }
  return silence;
}

void Patience::on_false_alarm(Duration silence, Time now) {
  if (silence > kMostPatience) return;  // no patience would have covered it
  learned_ = std::clamp(scaled(silence, 1.25), value_, std::max(2 * value_, kLongestStall));
  learned_at_ = now;
}

Duration Patience::for_false_alarms(Time now) const {
  const Duration for_stalls = std::min(learned_, kLongestStall);
  return kLeastPatience + decayed(for_stalls - kLeastPatience, now - learned_at_, kStallHalfLife) +
         decayed(learned_ - for_stalls, now - learned_at_, kTroubleHalfLife);
}

// Bursts of loss have roughly exponential lengths, so the silence that comes once in
// kBetweenFalseAlarms is their mean times the logarithm of how many there are in that time. The
// mean is taken from the median, which one long stall does not move.
Duration Patience::for_recurring_gaps(Time now) const {
  ShortList<Duration, std::tuple_size_v<decltype(gaps_)>> excesses;
  Duration span = 1s;
  for (const Gap& gap : gaps_) {
    if (now - gap.ended > kGapMemory) continue;
    excesses.push_back(gap.length - kOrdinaryGap);
    span = std::max(span, now - gap.ended);
  }
  const auto count = static_cast<double>(excesses.size());
  if (count <= kGapsIgnored) return {};
  Duration* median = excesses.begin() + (excesses.size() - 1) / 2;
  std::ranges::nth_element(excesses, median);
  const double weight = std::min((count - kGapsIgnored) / (kGapsForFullWeight - kGapsIgnored), 1.0);
  const double between_alarms = count * to_seconds(kBetweenFalseAlarms) / to_seconds(span);
  return kOrdinaryGap + scaled(*median, weight * std::log2(between_alarms));
}

}  // namespace lanternhall::control
