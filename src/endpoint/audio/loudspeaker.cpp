#include "endpoint/audio/loudspeaker.h"

#include <opus.h>

#include <array>

namespace lanternhall::endpoint {
namespace {

constexpr Duration kLeastCushion = 10ms;
// A card takes a whole buffer at once, and some have 16,384 samples.
constexpr Duration kMostCushion = 500ms;
constexpr Duration kReserve = 8ms;
constexpr Duration kShrinksAfter = 3s;
// -66 dB. Chrome takes anything under -72 dB for silence.
constexpr float kNoiseAmplitude = 0.0005F;

}  // namespace

void Loudspeaker::open(uint32_t device_hz) {
  hz_ = device_hz;
  resampler_ = Resampler(kSampleHz, device_hz);
  unplayed_ = 0;
}

void Loudspeaker::adapt(const Report& report) {
  const Duration starved = length_of(report.starved, hz_);
  starved_ += starved;
  clock_ += samples_in(starved);
  watched_ += length_of(report.played, hz_);
  least_queued_ = std::min(least_queued_, length_of(report.queued, hz_));
  if (report.starved == 0 && watched_ < kShrinksAfter) return;
  cushion_ += report.starved > 0 ? starved : (kReserve - least_queued_) / 2;
  cushion_ = std::clamp(cushion_, kLeastCushion, kMostCushion);
  watched_ = {};
  least_queued_ = Duration::max();
}

Sound Loudspeaker::refill(const Report& report, const Mix& mix) {
  adapt(report);
  unplayed_ = std::max<Samples>(unplayed_ - report.played, 0);
  Sound sound;
  for (; unplayed_ + std::ssize(sound) < samples_in(cushion_, hz_); clock_ += kBlock) {
    std::array<float, kBlock> block{};
    mix(clock_, block);
    if (audible_) add_noise(block);
    opus_pcm_soft_clip(block.data(), kBlock, 1, &clipping_);
    resampler_.append(block, sound);
  }
  unplayed_ += std::ssize(sound);
  return sound;
}

void Loudspeaker::add_noise(std::span<float> block) {
  for (float& sample : block) {
    noise_ = noise_ * 1'664'525 + 1'013'904'223;
    sample += noise_ >> 31 ? kNoiseAmplitude : -kNoiseAmplitude;
  }
}

}  // namespace lanternhall::endpoint
