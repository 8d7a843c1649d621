#include "core/media/noise_floor.h"

#include <cmath>

namespace lanternhall::media {
namespace {

// A rumble varies from one packet to the next by as much as soft speech stands out.
constexpr float kSmoothing = 0.4F;
constexpr int kMarginDb = 9;

}  // namespace

uint8_t NoiseFloor::judge(uint8_t level, Duration length) {
  if (level >= kSilentLevel) return kSilentLevel;
  const auto heard = static_cast<float>(std::min(level, kQuietest));
  if (heard_ == 0) smoothed_ = heard;
  for (unsampled_ += length; unsampled_ >= kSample; unsampled_ -= kSample) {
    smoothed_ = std::lerp(smoothed_, heard, kSmoothing);
    remember(static_cast<uint8_t>(std::lround(smoothed_)));
  }
  const auto smoothed = static_cast<uint8_t>(std::lround(smoothed_));
  // A sender may begin in the middle of a word, so a loud start has the benefit of the doubt.
  const bool loud_start = heard_ < kRemembered && level <= kAsLoudAsSpeech;
  const bool stands_out = std::max(level, smoothed) + kMarginDb <= floor();
  return loud_start || stands_out ? level : level | kAtFloor;
}

void NoiseFloor::remember(uint8_t level) {
  uint8_t& oldest = recent_[heard_ % kRemembered];
  if (heard_++ >= kRemembered) --count_at_[oldest];
  oldest = level;
  ++count_at_[level];
}

uint8_t NoiseFloor::floor() const {
  uint8_t level = kQuietest;
  size_t as_quiet = count_at_[level];
  while (as_quiet < kSamplesAtFloor && level > 0) as_quiet += count_at_[--level];
  return level;
}

}  // namespace lanternhall::media
