#include "core/media/gallery/lineup.h"

#include <cmath>

namespace lanternhall::media {
namespace {

constexpr double kStepRatio = 1.05;

constexpr auto kRates = [] {
  std::array<uint32_t, UINT8_MAX + 1> rates{};
  double kbps = 1;
  for (size_t step = 1; step < rates.size(); ++step) {
    rates[step] = static_cast<uint32_t>(kbps *= kStepRatio);
  }
  return rates;
}();

}  // namespace

RateStep step_of_rate(double kbps) {
  const double step = std::log(std::max(kbps, 1.)) / std::log(kStepRatio);
  return static_cast<RateStep>(std::clamp<double>(std::round(step), 1, UINT8_MAX));
}

uint32_t rate_of_step(RateStep step) { return kRates[step]; }

uint32_t Source::kbps(Lanes lanes) const {
  uint32_t sum = 0;
  for (; lanes != 0; lanes &= lanes - 1) sum += kRates[rates[std::countr_zero(lanes)]];
  return sum;
}

Want Wish::of(const Source& source) const {
  const Want* listed = find_source(wants, source.id);
  Want want = listed != nullptr ? *listed : Want{source.id};
  if (!open) return want;
  if (source.is(Source::kTalking) && !want.as_talker) {
    want.lanes |= lanes_at(kSmallest) | lanes_at(largest);
  } else if (listed == nullptr && !source.is(Source::kLayered)) {
    want.lanes = lanes_at(kLowest);
  } else if (listed == nullptr && source.rates[0] == 0 && wants.size() <= tiles) {
    // The camera has only just started, and a tile is free.
    want.lanes = lanes_at(kSmallest);
  }
  return want;
}

}  // namespace lanternhall::media
