#include "endpoint/audio/microphone.h"

#include <opus.h>

#include <array>
#include <numeric>
#include <utility>

#include "rtp/level_meter.h"

namespace lanternhall::endpoint {
namespace {

constexpr Samples kFrame = samples_in(20ms);
constexpr uint8_t kPayloadType = 111;
constexpr int kBitsPerSecond = 32'000;
constexpr int kComplexity = 5;  // of 10, for the sake of phones
constexpr size_t kLargestPayload = 400;
// Sound that comes later than this follows a time in which the sound card stood still.
constexpr Samples kLongestBurst = samples_in(200ms);

}  // namespace

void Microphone::Destroy::operator()(OpusEncoder* encoder) const { opus_encoder_destroy(encoder); }

Microphone::Microphone(uint32_t ssrc)
    : ssrc_(ssrc), encoder_(opus_encoder_create(kSampleHz, 1, OPUS_APPLICATION_VOIP, nullptr)) {
  LANTERNHALL_REQUIRE(encoder_ != nullptr);
  opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE_REQUEST, kBitsPerSecond);
  opus_encoder_ctl(encoder_.get(), OPUS_SET_COMPLEXITY_REQUEST, kComplexity);
}

void Microphone::restart(uint32_t device_hz) {
  opus_encoder_ctl(encoder_.get(), OPUS_RESET_STATE);
  resampler_ = Resampler(device_hz, kSampleHz);
  waiting_.clear();
  opens_talkspurt_ = true;
}

std::vector<Bytes> Microphone::take(Time captured, SoundView sound) {
  resampler_.append(sound, waiting_);
  const Samples lag = samples_in(captured.time_since_epoch()) - position_ - std::ssize(waiting_);
  const Samples pause = lag - lag_.value_or(lag);
  if (pause > kLongestBurst || (opens_talkspurt_ && pause > 0)) {
    position_ += pause;
    opens_talkspurt_ = true;
  } else {
    lag_ = std::min(lag, lag_.value_or(lag) + std::ssize(sound) / 8);
  }

  std::vector<Bytes> packets;
  for (; std::ssize(waiting_) >= kFrame; position_ += kFrame) {
    packets.push_back(encode(SoundView(waiting_).first(kFrame)));
    waiting_.erase(waiting_.begin(), waiting_.begin() + kFrame);
  }
  return packets;
}

Bytes Microphone::encode(SoundView frame) {
  std::array<uint8_t, kLargestPayload> payload{};
  const int size =
      opus_encode_float(encoder_.get(), frame.data(), kFrame, payload.data(), payload.size());
  const double energy = std::inner_product(frame.begin(), frame.end(), frame.begin(), 0.0);
  return rtp::serialise({.marker = std::exchange(opens_talkspurt_, false),
                         .payload_type = kPayloadType,
                         .sequence = static_cast<uint16_t>(packets_++),
                         .timestamp = static_cast<uint32_t>(position_),
                         .ssrc = ssrc_,
                         .audio_level = rtp::level_of_power(energy / kFrame),
                         .payload = ByteView(payload).first(std::max(size, 0))});
}

}  // namespace lanternhall::endpoint
