#include "rtp/level_meter.h"

#include <opus.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "rtp/extensions.h"
#include "rtp/g711.h"

namespace lanternhall::rtp {
namespace {

constexpr int kSampleHz = 8000;  // the cheapest rate, which has nearly all of speech's energy
constexpr size_t kMostSamples = 1500;
constexpr double kFullScale = 32768;
constexpr double kQuietestDb = 127;
constexpr uint8_t kLevelBits = 0x7f;

uint8_t level_of(std::span<const int16_t> samples) {
  double energy = 0;
  for (const double sample : samples) energy += sample * sample;
  return level_of_power(energy / static_cast<double>(samples.size()) / (kFullScale * kFullScale));
}

}  // namespace

uint8_t level_of_power(double power) {
  if (!(power > 0)) return kQuietestDb;
  return static_cast<uint8_t>(std::lround(std::clamp(-10 * std::log10(power), 0.0, kQuietestDb)));
}

void LevelMeter::Destroy::operator()(OpusDecoder* decoder) const { opus_decoder_destroy(decoder); }

// Of a sender that has declared no ids, this takes the usual one, or else the first element of the
// level's size. A MID (RFC 8843) has that size too, but never leaves "0" or "1".
std::optional<uint8_t> LevelMeter::read_label(const Packet& packet) {
  const bool named = packet.extension_profile == kNamedProfile;
  std::optional<uint8_t> level;
  for_each_extension(packet, [&](uint8_t id, ByteView value) {
    // In the two-byte form GStreamer counts the padding byte as part of the value.
    const bool padded =
        packet.extension_profile != kOneByteProfile && value.size() == 2 && value[1] == 0;
    if (value.size() != 1 && !padded) return;
    if (value[0] != '0' && value[0] != '1') not_a_mid_[id] = true;
    if (named ? id == kNamedAudioLevel : not_a_mid_[id] && (!level || id == kUsualAudioLevelId)) {
      level = value[0] & kLevelBits;
    }
  });
  return level;
}

std::optional<uint8_t> LevelMeter::measure(Codec codec, ByteView payload) {
  if (payload.empty() || payload.size() > kMostSamples) return std::nullopt;
  std::array<int16_t, kMostSamples> samples{};
  if (codec == Codec::kPcmu || codec == Codec::kPcma) {
    std::ranges::transform(payload, samples.begin(),
                           codec == Codec::kPcmu ? mu_law_sample : a_law_sample);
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
