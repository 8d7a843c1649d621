#include "endpoint/audio/time_stretch.h"

#include <cmath>
#include <numeric>

namespace lanternhall::endpoint {
namespace {

constexpr ptrdiff_t kShortestPeriod = samples_in(2500us);
constexpr ptrdiff_t kLongestPeriod = samples_in(15ms);
constexpr float kQuietPower = 1e-5F;  // -50 dB
// A voice's pitch shows well enough in every fourth sample.
constexpr ptrdiff_t kStride = 4;

float likeness_at(SoundView sound, ptrdiff_t length) {
  float product = 0;
  float energy = 0;
  for (ptrdiff_t i = 0; i < length; i += kStride) {
    product += 2 * sound[i] * sound[i + length];
    energy += sound[i] * sound[i] + sound[i + length] * sound[i + length];
  }
  return energy > 0 ? product / energy : 1;
}

Sound cross_fade(const Sound& sound, ptrdiff_t from, ptrdiff_t to, ptrdiff_t length) {
  Sound faded(length);
  for (ptrdiff_t i = 0; i < length; ++i) {
    const float share = static_cast<float>(i) / static_cast<float>(length);
    faded[i] = std::lerp(sound[from + i], sound[to + i], share);
  }
  return faded;
}

}  // namespace

Period find_period(SoundView sound) {
  const ptrdiff_t longest = std::min(std::ssize(sound) / 2, kLongestPeriod);
  const float energy = std::inner_product(sound.begin(), sound.end(), sound.begin(), 0.0F);
  if (energy < kQuietPower * static_cast<float>(sound.size())) return {longest, 1, true};
  Period best{.likeness = -1};
  for (ptrdiff_t length = kShortestPeriod; length <= longest; ++length) {
    const float likeness = likeness_at(sound, length);
    if (likeness >= best.likeness) best = {length, likeness};
  }
  return best;
}

void drop_period(Sound& sound, const Period& period) {
  const Sound faded = cross_fade(sound, 0, period.length, period.length);
  sound.erase(sound.begin(), sound.begin() + period.length);
  std::ranges::copy(faded, sound.begin());
}

void repeat_period(Sound& sound, const Period& period) {
  const Sound faded = cross_fade(sound, period.length, 0, period.length);
  sound.insert(sound.begin() + period.length, faded.begin(), faded.end());
}

}  // namespace lanternhall::endpoint
