#include <gmock/gmock.h>
#include <opus.h>

#include <cmath>
#include <numbers>

#include "rtp/publisher.h"

namespace lanternhall::rtp {
namespace {

constexpr int kSampleHz = 48'000;
constexpr size_t kFrame = 960;
constexpr size_t kFirstElement = 16;
constexpr uint16_t kPackets = 500;

struct Tone {
  double hz = 440;
  double left = 0.3;
  double right = 0.3;
  std::optional<uint8_t> extension;  // of one byte, which nobody has declared
  uint8_t id = kUsualAudioLevelId;
};

void play(const Tone& tone, uint32_t ssrc, Publisher& publisher) {
  const std::unique_ptr<OpusEncoder, void (*)(OpusEncoder*)> encoder(
      opus_encoder_create(kSampleHz, 2, OPUS_APPLICATION_AUDIO, nullptr), opus_encoder_destroy);
  uint32_t ticks = 0;
  for (uint16_t sequence = 0; sequence < kPackets; ++sequence) {
    std::array<float, 2 * kFrame> samples{};
    for (size_t at = 0; at < kFrame; ++at) {
      const double value = std::sin(2 * std::numbers::pi * tone.hz * ticks++ / kSampleHz);
      samples[2 * at] = static_cast<float>(tone.left * value);
      samples[2 * at + 1] = static_cast<float>(tone.right * value);
    }
    Bytes opus(1000);
    opus.resize(opus_encode_float(encoder.get(), samples.data(), kFrame, opus.data(), 1000));
    Bytes datagram = serialise({false, 111, sequence, ticks, ssrc, tone.extension, opus});
    if (tone.extension) datagram[kFirstElement] = tone.id << 4;
    publisher.on_rtp(Time{ssrc * 1h} + sequence * 20ms, {MediaKind::kAudio}, datagram);
  }
}

size_t packets_sent_of(const Tone& tone) {
  size_t sent = 0;
  Publisher publisher{{}, [&](const MediaPacket&) { ++sent; }};
  play(tone, 1, publisher);
  return sent;
}

TEST(LoudSound, IsSentThoughItIsHigh) { EXPECT_EQ(packets_sent_of({.hz = 9000}), kPackets); }

TEST(LoudSound, IsSentThoughItsChannelsWouldCancel) {
  EXPECT_EQ(packets_sent_of({.right = -0.3}), kPackets);
}

TEST(LoudSound, IsSentWhateverAnUndeclaredExtensionSays) {
  for (const uint8_t value : std::array<uint8_t, 3>{'a', 'A', 127})
    EXPECT_EQ(packets_sent_of({.extension = value, .id = 4}), kPackets) << value;
  for (const uint8_t mid : std::array<uint8_t, 2>{'a', '9'})
    EXPECT_EQ(packets_sent_of({.extension = mid}), kPackets) << mid;
}

TEST(LoudSound, IsSentThoughItsEncoderRestartsWithAnotherMid) {
  size_t sent = 0;
  Publisher publisher{{}, [&](const MediaPacket&) { ++sent; }};
  play({.extension = 'a'}, 1, publisher);
  play({.extension = 'b'}, 2, publisher);
  EXPECT_EQ(sent, 2U * kPackets);
}

TEST(LoudSound, IsSentWithACapitalMidUnderTheUsualId) {
  EXPECT_EQ(packets_sent_of({.extension = 'A'}), kPackets);
}

TEST(LoudSound, SilenceStillRests) {
  EXPECT_LT(packets_sent_of({.left = 0, .right = 0}), kPackets / 2);
  EXPECT_LT(packets_sent_of({.left = 0, .right = 0, .extension = 'a'}), kPackets / 2);
  EXPECT_LT(packets_sent_of({.left = 0, .right = 0, .extension = 'A'}), kPackets / 2);
}

}  // namespace
}  // namespace lanternhall::rtp
