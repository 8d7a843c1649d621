#include "core/log/patience.h"

#include <cmath>
#include <utility>

#include "core/base/codec.h"

namespace lanternhall::control {
namespace {

// Wi-Fi stalls come minutes apart and mostly end within this, so patience up to it is kept for
// long. Anything more was for trouble that has to go on showing itself.
constexpr Duration kLongestStall = 400ms;
constexpr Duration kStallHalfLife = 10min;
constexpr Duration kTroubleHalfLife = 30s;

constexpr Duration kOrdinaryGap = 125ms;
constexpr Duration kGapMemory = 30s;
// Fewer gaps are a stall or two, which say little of the next one's length.
constexpr size_t kGapsInAPattern = 3;
constexpr size_t kGapsInTrouble = 6;
constexpr Duration kBetweenFalseAlarms = 4h;

Duration decayed(Duration amount, Duration age, Duration half_life) {
  return scaled(amount, std::exp2(-to_seconds(age) / to_seconds(half_life)));
}

}  // namespace

bool Patience::troubled() const { return value_ > kLongestStall; }

void Patience::on_heartbeat(Duration hosts_value, Time now) {
  note_gap(now);
  value_ = std::clamp(hosts_value, kLeastPatience, kMostPatience);
}

void Patience::begin_leading(Time now, bool planned) {
  // A host that was chosen for its link should not pay for the stalls of the last one's.
  if (planned && !troubled()) value_ = kLeastPatience;
  learned_ = value_;
  learned_at_ = now;
  last_contact_ = kLongAgo;
}

void Patience::on_renewal(Time now) {
  note_gap(now);
  learn(for_recurring_gaps(now), now);
}

void Patience::note_gap(Time now) {
  const Duration gap = now - std::exchange(last_contact_, now);
  if (gap > kOrdinaryGap && gap < kMostPatience) gaps_[next_gap_++ % gaps_.size()] = {now, gap};
}

// A stall may release the replies that it held just ahead of the news of a new term.
void Patience::on_deposed(Time now) {
  stall_ = {now, now - last_contact_};
  for (const Gap& gap : gaps_) {
    if (now - gap.ended < kLongestStall) stall_.length = std::max(stall_.length, gap.length);
  }
}

Duration Patience::take_stall(Time now) {
  const Gap stall = std::exchange(stall_, {});
  return now - stall.ended + stall.length > kMostPatience ? Duration{} : stall.length;
}

// A host that froze for far longer was rightly replaced, and no rise would have covered that.
void Patience::on_false_alarm(Duration silence, Time now) {
  if (silence > 2 * std::max(value_, kLongestStall)) return;
  learn(std::min(silence, std::max(2 * value_, kLongestStall)), now);
}

void Patience::learn(Duration needed, Time now) {
  if (needed > remembered(now)) {
    learned_ = std::min(needed, kMostPatience);
    learned_at_ = now;
  }
  value_ = remembered(now);
}

Duration Patience::remembered(Time now) const {
  if (learned_ == kLeastPatience) return learned_;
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
  if (excesses.size() < kGapsInAPattern) return {};
  Duration* median = excesses.begin() + (excesses.size() - 1) / 2;
  std::ranges::nth_element(excesses, median);
  const double between_alarms =
      to_seconds(excesses.size() * kBetweenFalseAlarms) / to_seconds(span);
  const Duration needed = kOrdinaryGap + scaled(*median, std::log2(between_alarms));
  return std::min(needed, excesses.size() < kGapsInTrouble ? kLongestStall : kMostPatience);
}

}  // namespace lanternhall::control
