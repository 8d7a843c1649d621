#include "rtp/level_meter.h"

#include <opus.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <utility>

#include "core/media/noise_floor.h"
#include "rtp/extensions.h"
#include "rtp/g711.h"

namespace lanternhall::rtp {
namespace {

// All that a listener could hear. Mixed into one channel, two of opposite phase would cancel.
constexpr int kSampleHz = 48'000;
constexpr size_t kChannels = 2;
constexpr int kMostSamples = kSampleHz * 120 / 1000;  // in each, of the longest packet (RFC 6716)
constexpr double kFullScale = 32768;
constexpr double kQuietestDb = 127;
constexpr uint8_t kLevelBits = 0x7f;
// A page's microphone labels every packet, and the decoder would be a tenth of its download.
#ifdef __wasm__
constexpr bool kDecodesOpus = false;
#else
constexpr bool kDecodesOpus = true;
#endif

uint8_t level_of(std::span<const int16_t> samples) {
  double energy = 0;
  for (const double sample : samples) energy += sample * sample;
  return level_of_power(energy / static_cast<double>(samples.size()) / (kFullScale * kFullScale));
}

// In the two-byte form GStreamer counts the padding byte as part of the value.
bool has_size_of_level(const Packet& packet, ByteView value) {
  return value.size() == 1 ||
         (packet.extension_profile != kOneByteProfile && value.size() == 2 && value[1] == 0);
}

}  // namespace

uint8_t level_of_power(double power) {
  if (!(power > 0)) return kQuietestDb;
  return static_cast<uint8_t>(std::lround(std::clamp(-10 * std::log10(power), 0.0, kQuietestDb)));
}

void LevelMeter::Destroy::operator()(OpusDecoder* decoder) const { opus_decoder_destroy(decoder); }

// Undeclared, only the usual id counts, and not while it is a digit or small letter, as MIDs are.
bool LevelMeter::has_sure_label(const Packet& packet) {
  if (std::exchange(ssrc_, packet.ssrc) != packet.ssrc) {
    first_usual_.reset();
    usual_has_changed_ = false;
  }
  bool usual_is_level = false;
  for_each_extension(packet, [&](uint8_t id, ByteView value) {
    if (id != kUsualAudioLevelId || !has_size_of_level(packet, value)) return;
    const bool is_text = std::isdigit(value[0]) != 0 || std::islower(value[0]) != 0;
    usual_has_changed_ |= first_usual_.value_or(value[0]) != value[0];
    usual_is_level = !is_text || usual_has_changed_;
    if (!first_usual_) first_usual_ = value[0];
  });
  return packet.extension_profile == kNamedProfile || usual_is_level;
}

// A label that is only a guess never makes sound count as quieter than it is.
std::optional<uint8_t> LevelMeter::level(Codec codec, const Packet& packet) {
  const std::optional<uint8_t> label = read_label(packet);
  if (label && has_sure_label(packet)) return label;
  const std::optional<uint8_t> measured = measure(codec, packet.payload);
  return label && (!measured || label < measured) ? label : measured;
}

bool LevelMeter::belies_label(const Packet& opus) {
  if (opus.extension_profile == kNamedProfile || opus.ssrc != ssrc_ || usual_has_changed_ ||
      std::isupper(first_usual_.value_or(0)) == 0)
    return false;
  const std::optional<uint8_t> measured = measure(Codec::kOpus, opus.payload);
  return measured && *measured < kQuietestDb && media::audible(*measured);
}

// Of a sender that has declared no ids, this takes the usual one, or else the first element of the
// level's size. A MID (RFC 8843) has that size too, but is nearly always "0" or "1".
std::optional<uint8_t> LevelMeter::read_label(const Packet& packet) {
  const bool named = packet.extension_profile == kNamedProfile;
  std::optional<uint8_t> level;
  for_each_extension(packet, [&](uint8_t id, ByteView value) {
    if (!has_size_of_level(packet, value)) return;
    if (value[0] != '0' && value[0] != '1') not_a_mid_[id] = true;
    if (named ? id == kNamedAudioLevel : not_a_mid_[id] && (!level || id == kUsualAudioLevelId)) {
      level = value[0] & kLevelBits;
    }
  });
  return level;
}

std::optional<uint8_t> LevelMeter::measure(Codec codec, ByteView payload) {
  if (payload.empty() || payload.size() > kMostSamples) return std::nullopt;
  std::array<int16_t, kChannels * kMostSamples> samples;
  if (codec == Codec::kPcmu || codec == Codec::kPcma) {
    std::ranges::transform(payload, samples.begin(),
                           codec == Codec::kPcmu ? mu_law_sample : a_law_sample);
    return level_of(std::span(samples).first(payload.size()));
  }
  if (codec != Codec::kOpus || !kDecodesOpus) return std::nullopt;
  if (!opus_) opus_.reset(opus_decoder_create(kSampleHz, kChannels, nullptr));
  if (!opus_) throw std::bad_alloc();
  const int count = opus_decode(opus_.get(), payload.data(), static_cast<int>(payload.size()),
                                samples.data(), kMostSamples, 0);
  if (count <= 0) return std::nullopt;
  return level_of(std::span(samples).first(kChannels * count));
}

}  // namespace lanternhall::rtp
