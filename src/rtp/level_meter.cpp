#include "rtp/level_meter.h"

#include <opus.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace lanternhall::rtp {
namespace {

constexpr int kSampleHz = 8000;  // the cheapest rate, which has nearly all of speech's energy
constexpr size_t kMostSamples = 1500;
constexpr double kFullScale = 32768;
constexpr double kQuietestDb = 127;

// ITU-T G.711, tables 1 and 2: the magnitude of a sample, scaled to 16 bits.
int16_t mu_law_magnitude(uint8_t byte) {
  constexpr int kBias = 0x84;
  const int code = ~byte & 0x7f;
  return static_cast<int16_t>(((((code & 0x0f) << 3) + kBias) << (code >> 4)) - kBias);
}

int16_t a_law_magnitude(uint8_t byte) {
  const int code = (byte ^ 0x55) & 0x7f;
  const int step = ((code & 0x0f) << 4) + 8;
  return static_cast<int16_t>(code < 0x10 ? step : (step + 0x100) << ((code >> 4) - 1));
}

uint8_t level_of(std::span<const int16_t> samples) {
  double energy = 0;
  for (const double sample : samples) energy += sample * sample;
  if (energy == 0) return kQuietestDb;
  const double power = energy / static_cast<double>(samples.size()) / (kFullScale * kFullScale);
  return static_cast<uint8_t>(std::lround(std::min(-10 * std::log10(power), kQuietestDb)));
}

}  // namespace

void LevelMeter::Destroy::operator()(OpusDecoder* decoder) const { opus_decoder_destroy(decoder); }

std::optional<uint8_t> LevelMeter::measure(Codec codec, ByteView payload) {
  if (payload.empty() || payload.size() > kMostSamples) return std::nullopt;
  std::array<int16_t, kMostSamples> samples{};
  if (codec == Codec::kPcmu || codec == Codec::kPcma) {
    std::ranges::transform(payload, samples.begin(),
                           codec == Codec::kPcmu ? mu_law_magnitude : a_law_magnitude);
    return level_of(std::span(samples).first(payload.size()));
  }
  if (codec != Codec::kOpus) return std::nullopt;
  if (!opus_) opus_.reset(opus_decoder_create(kSampleHz, 1, nullptr));
  if (!opus_) throw std::bad_alloc();
  const int count = opus_decode(opus_.get(), payload.data(), static_cast<int>(payload.size()),
                                samples.data(), samples.size(), 0);
  if (count <= 0) return std::nullopt;
  return level_of(std::span(samples).first(count));
}

}  // namespace lanternhall::rtp
