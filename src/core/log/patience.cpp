#include "core/log/patience.h"

#include <cmath>

namespace lanternhall::control {
namespace {

constexpr Duration kOrdinaryGap = scaled(kHeartbeatInterval, 2.5);
constexpr Duration kMemory = 30s;
constexpr Duration kInheritFor = 15s;
// Fewer gaps are a Wi-Fi stall or two, which say little of the next one's length.
constexpr int kGapsInAPattern = 3;
constexpr Duration kMostForStalls = 450ms;
constexpr Duration kBetweenFalseAlarms = 4h;

}  // namespace

void Patience::follow(Duration hosts_value) {
  value_ = std::clamp(hosts_value, kLeastPatience, kMostPatience);
}

void Patience::begin_leading(Time now) {
  inherited_ = value_;
  inherited_until_ = now + kInheritFor;
  last_renewal_ = kLongAgo;
}

void Patience::on_renewal(Time now) {
  const Duration gap = now - last_renewal_;
  last_renewal_ = now;
  if (gap > kOrdinaryGap && gap < 2 * kMostPatience) gaps_[next_gap_++ % gaps_.size()] = {now, gap};
  follow(now < inherited_until_ ? std::max(inherited_, estimate(now)) : estimate(now));
}

// Bursts of loss have roughly exponential lengths, so the silence that comes once in
// kBetweenFalseAlarms is their mean times the logarithm of how many there are in that time.
Duration Patience::estimate(Time now) const {
  int count = 0;
  Duration excess{};
  Duration longest{};
  Duration span = 1s;
  for (const Gap& gap : gaps_) {
    if (now - gap.ended > kMemory) continue;
    ++count;
    excess += gap.length - kOrdinaryGap;
    longest = std::max(longest, gap.length);
    span = std::max(span, now - gap.ended);
  }
  if (count < kGapsInAPattern) return std::min(longest + kHeartbeatInterval, kMostForStalls);
  const double between_alarms = count * to_seconds(kBetweenFalseAlarms) / to_seconds(span);
  return kOrdinaryGap + scaled(excess / count, std::log(between_alarms));
}

}  // namespace lanternhall::control
