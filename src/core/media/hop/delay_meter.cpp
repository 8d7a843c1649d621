#include "core/media/hop/delay_meter.h"

namespace lanternhall::media {
namespace {

constexpr Duration kPeriod = 120ms;
// The least delay is forgotten after two of these, which follows clock drift and new routes.
constexpr Duration kEra = 15s;
constexpr Duration kMaxUsualStep = 16ms;
constexpr int kUsualWeight = 32;

}  // namespace

Duration DelayMeter::add(Time now, Stamp sent) {
  const auto transit = static_cast<Stamp>(stamp_of(now) - sent);
  if (!offset_) {
    offset_ = transit;
    period_ends_ = now + kPeriod;
    era_ends_ = now + kEra;
  }
  const Duration delay = stamp_difference(transit, *offset_);
  period_least_ = std::min(period_least_, delay);
  if (now >= period_ends_) end_period(now);
  const Duration extra = delay - usual_;
  usual_ += std::min(extra, kMaxUsualStep) / kUsualWeight;
  return std::max(extra, Duration{});
}

void DelayMeter::end_period(Time now) {
  least_ = std::min(least_, period_least_);
  standing_ = period_least_ - std::min(least_, earlier_least_);
  if (now >= era_ends_) {
    // Moving the offset keeps drift from ever reaching the stamps' wrap.
    *offset_ += static_cast<Stamp>(least_ / kStampUnit);
    usual_ -= least_;
    least_ = period_least_ - least_;
    earlier_least_ = {};
    era_ends_ = now + kEra;
  }
  period_least_ = Duration::max();
  period_ends_ = now + kPeriod;
}

}  // namespace lanternhall::media
