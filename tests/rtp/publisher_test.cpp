#include "rtp/publisher.h"

#include <gmock/gmock.h>

#include "core/base/random.h"
#include "rtp/receiver.h"
#include "rtp/samples.h"
#include "rtp/vp8.h"

namespace lanternhall::rtp {
namespace {

using ::testing::ElementsAre;

constexpr Input kMicrophone{MediaKind::kAudio};
constexpr Input kSmall{MediaKind::kVideo};
constexpr Input kLarge{MediaKind::kVideo, VideoTrack::kCamera, 1};

// A speaker's Publisher and a listener's Receiver, with a filter for the call between them.
class Publishing : public ::testing::Test {
 protected:
  struct Heard {
    Bytes datagram;
    std::optional<WallTime> captured;
  };

  Bytes send(Input input, const Packet& packet) {
    Bytes datagram = serialise(packet);
    publisher.on_rtp(now, input, datagram);
    return datagram;
  }
  uint8_t level_of(uint8_t payload_type, const Bytes& payload, std::optional<uint8_t> given = {}) {
    send(kMicrophone, {false, payload_type, sequence++, ticks += 960, 1, given, payload});
    return labels.back().audio_level;
  }
  // Of each VP8 packet that the listener got: sequence number, timestamp, picture ID, TL0PICIDX.
  std::vector<std::array<uint32_t, 4>> numbers() const {
    std::vector<std::array<uint32_t, 4>> all;
    for (const Heard& one : heard) {
      const Packet packet = parse(one.datagram).value_or(Packet{});
      const Vp8Descriptor vp8 = parse_vp8(packet.payload).value_or(Vp8Descriptor{});
      EXPECT_EQ(std::pair(packet.ssrc, packet.payload_type), (std::pair<uint32_t, uint8_t>(1, 96)));
      all.push_back({packet.sequence, packet.timestamp, vp8.picture_id.value_or(0),
                     vp8.base_layer_index.value_or(0)});
    }
    return all;
  }

  Time now{1h};
  uint16_t sequence = 0;
  uint32_t ticks = 0;
  std::function<bool(const MediaPacket&)> carried = [](const MediaPacket&) { return true; };
  std::vector<MediaPacket> labels;
  std::vector<Heard> heard;
  Receiver receiver;
  Publisher publisher{{}, [this](const MediaPacket& packet) {
                        labels.emplace_back(packet).payload = {};
                        if (packet.damaged || !carried(packet)) return;
                        if (const auto got = receiver.receive(now, packet)) {
                          const ByteView bytes = got->media.payload;
                          heard.push_back({{bytes.begin(), bytes.end()}, got->captured});
                        }
                      }};
};

TEST_F(Publishing, SilenceDiffersFromNoLevelAtAll) {
  constexpr uint8_t kG722 = 9;
  EXPECT_EQ(level_of(kG722, Bytes(160), 12), 12);
  EXPECT_EQ(level_of(kG722, Bytes(160), 127), 126);
  EXPECT_EQ(level_of(kG722, Bytes(160)), 127);
  EXPECT_TRUE(labels.back().ends_frame);
}

TEST_F(Publishing, MeasuresTheLevelThatASenderDoesNotGive) {
  EXPECT_EQ(level_of(0, Bytes(160, 0xff)), 126);
  EXPECT_EQ(level_of(0, Bytes(160, 0x80)), 0);
  EXPECT_EQ(level_of(0, Bytes(160, 0xa0)), 12);
  EXPECT_EQ(level_of(8, Bytes(160, 0xd5)), 72);
  EXPECT_EQ(level_of(8, Bytes(160, 0xaa)), 0);
  const Bytes opus_silence{0xf8, 0xff, 0xfe};
  for (int i = 0; i < 50; ++i) ASSERT_EQ(level_of(111, opus_silence), 126);
}

TEST_F(Publishing, SaysHowMuchTimeEachPacketOfSoundStandsFor) {
  const Bytes sound(160, 0xff);
  std::vector<Duration> lengths;
  for (const uint32_t step : {0, 1456, 592, 80'000}) {
    send(kMicrophone, {false, 0, sequence++, ticks += step, 1, {}, sound});
    lengths.push_back(labels.back().sound_length);
  }
  EXPECT_THAT(lengths, ElementsAre(20ms, 182ms, 74ms, 20ms));
}

TEST_F(Publishing, AnyDatagramArrivesWhole) {
  Random random(1);
  for (int i = 0; i < 100'000; ++i, now += 1ms) {
    Bytes datagram(random.below(40));
    for (uint8_t& byte : datagram) byte = static_cast<uint8_t>(random.next());
    publisher.on_rtp(now, random.chance(0.5) ? kSmall : kMicrophone, datagram);
    ASSERT_EQ(heard.size(), 1);
    ASSERT_EQ(std::exchange(heard, {}).front().datagram, datagram);
  }
}

TEST_F(Publishing, ARetransmissionDoesNotBreakUpAKeyframe) {
  const Bytes rest{0, 1};
  send(kSmall, {false, 96, 1, 0, 1, {}, kVp8Keyframe});
  send(kSmall, {true, 97, 1, 0, 77, {}, rest});
  EXPECT_TRUE(labels.back().keyframe && !labels.back().ends_frame);
  send(kSmall, {true, 96, 2, 0, 1, {}, rest});
  EXPECT_TRUE(labels.back().keyframe && labels.back().ends_frame);
  EXPECT_EQ(heard.size(), 3);
}

TEST_F(Publishing, ALayeredH264KeyframeIsOneFromItsDelimiterOn) {
  publisher.set_camera_sizes(2);
  const Bytes delimiter{0x09, 0x10};
  const Bytes slice{0x65, 0x88};
  const Bytes first = send(kSmall, {false, 96, 1, 0, 1, {}, delimiter});
  send(kSmall, {false, 96, 2, 0, 1, {}, kH264Parameters});
  send(kSmall, {false, 96, 3, 0, 1, {}, kH264PictureParameters});
  send(kSmall, {true, 96, 4, 0, 1, {}, slice});
  EXPECT_EQ(std::ranges::count(labels, true, &MediaPacket::keyframe), 4);
  EXPECT_EQ(heard.at(0).datagram, first);
}

TEST_F(Publishing, ALayeredFrameWithoutAMarkerIsEndedByTheNextOrByAPause) {
  publisher.set_camera_sizes(2);
  send(kSmall, {false, 96, 1, 0, 1, {}, vp8_frame(true, 0, 0, 0)});
  send(kSmall, {false, 96, 2, 3000, 1, {}, vp8_frame(false, 1, 1, 0)});
  ASSERT_EQ(labels.size(), 1);
  EXPECT_TRUE(labels[0].keyframe && labels[0].ends_frame);
  EXPECT_EQ(publisher.deadline(), now + 100ms);
  publisher.on_timer(publisher.deadline());
  EXPECT_EQ(heard.size(), 2);
}

TEST_F(Publishing, SizesOfAnUnknownCodecGoOutAsTheSmallestAlone) {
  publisher.set_camera_sizes(2);
  carried = [](const MediaPacket& packet) { return !packet.layered; };
  const Bytes vp9{0x0c, 0x86, 0x00, 0x40};
  std::vector<Bytes> small;
  for (uint16_t frame = 0; frame < 100; ++frame, now += 40ms) {
    small.push_back(send(kSmall, {true, 96, frame, frame * 3600U, 1, {}, vp9}));
    send(kLarge, {true, 96, frame, frame * 3600U, 2, {}, vp9});
  }
  ASSERT_EQ(heard.size(), 50);
  for (size_t i = 0; i < 50; ++i) EXPECT_EQ(heard[i].datagram, small[50 + i]);

  send(kLarge, {true, 96, 0, 0, 3, {}, kVp8Keyframe});
  EXPECT_TRUE(labels.back().layered && labels.back().keyframe);
}

TEST_F(Publishing, SenderReportsRevealAnEncodersDelay) {
  const Bytes sound(160, 0xff);
  const Time began = now;
  publisher.on_rtcp(now, kMicrophone, build_sender_report({1, {}, 500}, "x"));
  publisher.on_rtcp(now, kSmall, build_sender_report({2, {}, 70'000}, "x"));
  now += 1500ms;
  send(kMicrophone, {false, 0, 1, 500 + 12'000, 1, {}, sound});
  send(kSmall, {true, 96, 1, 70'000, 2, {}, kVp8Keyframe});
  EXPECT_EQ(heard.back().captured, WallTime{began.time_since_epoch()});
  send(kMicrophone, {false, 0, 2, 500 + 12'160, 1, {}, sound});
  EXPECT_EQ(heard.back().captured, WallTime{began.time_since_epoch() + 1520ms});
}

TEST(CaptureClock, AReportThatWasReadLateMovesNothing) {
  CaptureClock clock;
  const Time began{1h};
  clock.on_report(began, {7, WallTime{100s}, 0});
  clock.on_report(began + 5s + 90ms, {7, WallTime{105s}, 450'000});
  const Time captured =
      clock.read(began + 6s, {.timestamp = 450'000, .ssrc = 7}, 90'000, true).captured;
  EXPECT_LT(std::chrono::abs(captured - (began + 5s)), 5ms);
}

TEST_F(Publishing, WithoutReportsTheQuickestPacketsGiveTheTime) {
  const Bytes sound(160, 0xff);
  const Time began = now;
  for (uint16_t frame = 0; frame < 200; ++frame) {
    now = began + frame * 40ms + (frame == 0 ? 300ms : frame % 3 * 15ms);
    send(kMicrophone, {false, 0, frame, frame * 320U, 1, {}, sound});
    if (frame > 50) send(kSmall, {true, 96, frame, frame * 3600U, 2, {}, kVp8Keyframe});
  }
  const WallTime sound_at = heard.end()[-2].captured.value_or(WallTime{});
  EXPECT_EQ(sound_at, WallTime{began.time_since_epoch() + 300ms + 199 * 40ms}) << "it never jumps";
  EXPECT_LE(std::chrono::abs(heard.back().captured.value_or(WallTime{}) - sound_at), 20ms);
}

TEST_F(Publishing, TheBacklogOfALongStopDoesNotPutTheClockAhead) {
  const Bytes sound(160, 0xff);
  const Time began = now;
  for (uint16_t frame = 0; frame < 1000; ++frame) {
    const bool stopped = frame >= 100 && frame < 700;
    now = began + (stopped ? 700 : frame) * 20ms;
    send(kMicrophone, {false, 0, frame, frame * 160U, 1, {}, sound});
    send(kSmall, {true, 96, frame, frame * 1800U, 2, {}, kVp8Keyframe});
  }
  const WallTime present{now.time_since_epoch()};
  EXPECT_LE(std::chrono::abs(heard.back().captured.value_or(WallTime{}) - present), 40ms);
}

TEST_F(Publishing, OnlyTheTopTemporalLayerMayBeDroppedAndItLeavesNoGap) {
  carried = [](const MediaPacket& packet) { return !packet.droppable; };
  uint16_t frame = 0;
  for (const uint8_t temporal : {0, 2, 1, 2, 0}) {
    const Bytes payload =
        vp8_frame(frame == 0, (0x7ffe + frame) & 0x7fff, 9 + frame / 4, temporal, frame == 1);
    send(kSmall, {true, 96, static_cast<uint16_t>(65'535 + frame), frame * 3000U, 1, {}, payload});
    EXPECT_TRUE(labels.back().layered);
    EXPECT_EQ(labels.back().sync, frame++ == 1);
  }
  EXPECT_THAT(numbers(),
              ElementsAre(ElementsAre(65'535, 0, 0x7ffe, 9), ElementsAre(0, 6000, 0x7fff, 9),
                          ElementsAre(1, 12'000, 0, 10)));
}

TEST_F(Publishing, AChangeOfSizeContinuesEveryNumberAndKeepsTime) {
  publisher.set_camera_sizes(2);
  uint16_t frame = 0;
  carried = [&](const MediaPacket& packet) { return packet.layer == (frame == 2 || frame == 3); };
  for (; frame < 5; ++frame, now += 40ms) {
    const bool key = frame % 2 == 0;
    send(kSmall, {true,
                  96,
                  static_cast<uint16_t>(10 + frame),
                  frame * 3600U,
                  1,
                  {},
                  vp8_frame(key, 20 + frame, 30 + frame, 0)});
    send(kLarge, {true,
                  100,
                  static_cast<uint16_t>(900 + frame),
                  555'555 + frame * 3600U,
                  2,
                  {},
                  vp8_frame(key, 7000 + frame, 200 + frame, 0)});
  }
  const auto all = numbers();
  ASSERT_EQ(all.size(), 5);
  for (uint32_t i = 0; i < 5; ++i)
    EXPECT_THAT(all[i], ElementsAre(10 + i, i * 3600, 20 + i, 30 + i));
  EXPECT_TRUE(receiver.shows(1));
}

}  // namespace
}  // namespace lanternhall::rtp
