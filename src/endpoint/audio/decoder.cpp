#include "endpoint/audio/decoder.h"

#include <opus.h>

#include "endpoint/audio/g722.h"
#include "endpoint/audio/resampler.h"
#include "endpoint/audio/time_stretch.h"
#include "rtp/g711.h"

namespace lanternhall::endpoint {
namespace {

using rtp::Codec;

class Opus final : public AudioDecoder {
 public:
  Opus() { LANTERNHALL_REQUIRE(state_ != nullptr); }

  Sound decode(ByteView payload) override {
    if (payload.empty()) return {};
    const auto size = static_cast<int>(payload.size());
    return run(payload, opus_packet_get_nb_samples(payload.data(), size, kSampleHz));
  }
  Sound conceal() override { return run({}, kBlock); }

 private:
  Sound run(ByteView payload, int samples) {
    if (samples <= 0) return {};
    Sound sound(samples);
    const auto size = static_cast<int>(payload.size());
    const int made =
        opus_decode_float(state_.get(), payload.data(), size, sound.data(), samples, 0);
    sound.resize(std::max(made, 0));
    return sound;
  }

  std::unique_ptr<OpusDecoder, void (*)(OpusDecoder*)> state_{
      opus_decoder_create(kSampleHz, 1, nullptr), opus_decoder_destroy};
};

// These codecs conceal nothing themselves, so the last period is repeated.
class Telephone final : public AudioDecoder {
 public:
  explicit Telephone(Codec codec)
      : codec_(codec),
        resampler_(codec == Codec::kG722 ? G722Decoder::kHz : rtp::clock_hz(codec, false),
                   kSampleHz) {}

  Sound decode(ByteView payload) override {
    Sound narrow;
    const auto add = [&](int16_t sample) { narrow.push_back(static_cast<float>(sample) / 32768); };
    for (const uint8_t byte : payload) {
      if (codec_ == Codec::kG722) {
        std::ranges::for_each(g722_.decode(byte), add);
      } else {
        add(codec_ == Codec::kPcmu ? rtp::mu_law_sample(byte) : rtp::a_law_sample(byte));
      }
    }
    last_.clear();
    resampler_.append(narrow, last_);
    concealed_ = 0;
    return last_;
  }

  Sound conceal() override {
    constexpr auto kFade = static_cast<float>(samples_in(60ms));
    if (concealed_ == 0) last_.erase(last_.begin(), last_.end() - find_period(last_).length);
    Sound sound(kBlock);
    if (last_.empty()) return sound;
    for (float& sample : sound) {
      const float gain = std::max(1 - static_cast<float>(concealed_) / kFade, 0.0F);
      sample = gain * last_[concealed_++ % last_.size()];
    }
    return sound;
  }

 private:
  Codec codec_;
  G722Decoder g722_;
  Resampler resampler_;
  Sound last_;
  size_t concealed_ = 0;
};

}  // namespace

std::unique_ptr<AudioDecoder> AudioDecoder::make(Codec codec) {
  if (codec == Codec::kOpus) return std::make_unique<Opus>();
  if (codec != Codec::kPcmu && codec != Codec::kPcma && codec != Codec::kG722) return nullptr;
  return std::make_unique<Telephone>(codec);
}

}  // namespace lanternhall::endpoint
