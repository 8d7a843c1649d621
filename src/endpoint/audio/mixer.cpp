#include "endpoint/audio/mixer.h"

#include <opus.h>

#include <array>
#include <numeric>

namespace lanternhall::endpoint {
namespace {

// More than a call carries to one listener at a time.
constexpr size_t kMostVoices = 128;
constexpr Samples kLongestPause = samples_in(35s);
// A packet whose timestamp is wrong must not swamp the statistics.
constexpr Samples kLongestWait = samples_in(2s);
// -66 dB. Chrome takes anything under -72 dB for silence.
constexpr float kNoiseAmplitude = 0.0005F;

}  // namespace

Mixer::Voice& Mixer::voice(VoiceId id) {
  if (voices_.size() == kMostVoices && !voices_.contains(id)) {
    voices_.erase(std::ranges::min_element(voices_, {},
                                           [](const auto& entry) { return entry.second.arrived; }));
  }
  return voices_.try_emplace(id, burst_).first->second;
}

void Mixer::on_message(ByteView message) {
  const auto header = take_struct<ToMixer>(message);
  audible_ = header.keeps_audible;
  const std::optional<rtp::Packet> packet = rtp::parse(message);
  if (!packet) return;
  Voice& own = voice(header.voice);
  own.buffer.set_codec(header.codec);
  const Samples wait = own.buffer.push(clock_, *packet);
  own.news.waited += std::clamp<Samples>(wait, 0, kLongestWait);
  own.news.captured = header.captured;
  own.arrived = clock_;
  own.leaves = clock_ + wait;
}

void Mixer::render(std::span<float> sound) {
  while (ready_.size() < sound.size()) mix_block();
  const auto end = ready_.begin() + std::ssize(sound);
  std::copy(ready_.begin(), end, sound.begin());
  ready_.erase(ready_.begin(), end);
}

void Mixer::mix_block() {
  std::array<float, kBlock> block{};
  for (auto& [id, one] : voices_) one.buffer.pull(clock_, block);
  clock_ += kBlock;
  if (audible_) add_noise(block);
  opus_pcm_soft_clip(block.data(), kBlock, 1, &clipping_);
  energy_ += std::inner_product(block.begin(), block.end(), block.begin(), 0.0);
  resampler_.append(block, ready_);
}

void Mixer::add_noise(std::span<float> block) {
  for (float& sample : block) {
    noise_ = noise_ * 1'664'525 + 1'013'904'223;
    sample += noise_ >> 31 ? kNoiseAmplitude : -kNoiseAmplitude;
  }
}

Bytes Mixer::take_report() {
  const Samples length = clock_ - reported_;
  if (length < samples_in(kReportEvery)) return {};
  Bytes report;
  append_struct(report, MixReport{length, std::exchange(energy_, 0) / static_cast<double>(length)});
  for (auto& [id, one] : voices_) {
    if (one.arrived < reported_ && one.news.totals == JitterBuffer::Totals{}) continue;
    one.news.voice = id;
    one.news.leaves_in = one.leaves - clock_;
    append_struct(report, std::exchange(one.news, {}));
  }
  std::erase_if(
      voices_, [this](const auto& entry) { return clock_ - entry.second.arrived > kLongestPause; });
  reported_ = clock_;
  return report;
}

}  // namespace lanternhall::endpoint
