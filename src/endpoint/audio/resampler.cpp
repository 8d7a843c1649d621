#include "endpoint/audio/resampler.h"

#include <speex/speex_resampler.h>

#include "core/base/require.h"

namespace lanternhall::endpoint {

void Resampler::Destroy::operator()(SpeexResamplerState* state) const {
  speex_resampler_destroy(state);
}

Resampler::Resampler(uint32_t from_hz, uint32_t to_hz) : growth_(to_hz / from_hz + 1) {
  if (from_hz == to_hz) return;
  state_.reset(speex_resampler_init(1, from_hz, to_hz, SPEEX_RESAMPLER_QUALITY_VOIP, nullptr));
  LANTERNHALL_REQUIRE(state_ != nullptr);
}

void Resampler::append(SoundView sound, Sound& to) {
  if (!state_ || sound.empty()) {
    to.insert(to.end(), sound.begin(), sound.end());
    return;
  }
  const size_t before = to.size();
  auto taken = static_cast<uint32_t>(sound.size());
  auto made = static_cast<uint32_t>((sound.size() + 1) * growth_);
  to.resize(before + made);
  speex_resampler_process_float(state_.get(), 0, sound.data(), &taken, &to[before], &made);
  to.resize(before + made);
}

}  // namespace lanternhall::endpoint
