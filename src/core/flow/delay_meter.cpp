#include "core/flow/delay_meter.h"

namespace lanternhall::flow {
namespace {

constexpr Duration kPeriod = 90ms;
// Longer than the flat top of a TCP flow's sawtooth.
constexpr Duration kEra = 15s;
constexpr uint32_t kPeriodsToJudgeAnEra = 30;
constexpr Duration kSteadyWithin = 30ms;
constexpr int kDriftDivisor = 2000;  // 500 ppm
constexpr Duration kMaxUsualStep = 16ms;
constexpr int kUsualWeight = 32;

}  // namespace

Duration DelayMeter::add(Time now, Stamp sent) {
  const auto transit = static_cast<Stamp>(stamp_of(now) - sent);
  if (!least_transit_) {
    least_transit_ = transit;
    era_began_ = now;
    period_ends_ = now + kPeriod;
  }
  if (now >= period_ends_) end_period(now);
  Duration delay = stamp_difference(transit, *least_transit_);
  if (delay < Duration{}) {
    least_transit_ = transit;
    usual_ -= delay;
    rise_ = std::max(rise_ + delay, Duration{});
    delay = era_lowest_ = {};
  }
  latest_ = delay;
  period_least_ = std::min(period_least_, delay);
  const Duration extra = delay - usual_;
  usual_ += std::min(extra, kMaxUsualStep) / kUsualWeight;
  return std::max(extra, Duration{});
}

void DelayMeter::end_period(Time now) {
  era_lowest_ = std::min(era_lowest_, period_least_);
  era_highest_ = std::max(era_highest_, standing_queue());
  ++era_periods_;
  if (now - era_began_ >= kEra) end_era(now);
  earlier_least_ = now - period_ends_ < 2 * kPeriod ? period_least_ : Duration::max();
  period_least_ = Duration::max();
  period_ends_ = now + kPeriod;
}

// A queue comes and goes, so delay that has stayed constant for a whole era is taken as a new
// route. Otherwise the least delay rises only as fast as clocks can drift, so that a long download
// is never mistaken for the path's own delay.
void DelayMeter::end_era(Time now) {
  const bool steady =
      era_periods_ >= kPeriodsToJudgeAnEra && era_highest_ - era_lowest_ < kSteadyWithin;
  const Duration drift = (now - era_began_) / kDriftDivisor;
  const Duration rise =
      std::min(steady ? era_lowest_ : std::min(era_lowest_, drift), period_least_);
  least_transit_ = static_cast<Stamp>(least_transit_.value_or(0) + rise / kStampUnit);
  if (rise > drift) rise_ += rise;
  usual_ -= rise;
  period_least_ -= rise;
  era_began_ = now;
  era_lowest_ = Duration::max();
  era_highest_ = {};
  era_periods_ = 0;
}

}  // namespace lanternhall::flow
