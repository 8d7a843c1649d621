#include "rtp/splicer.h"

#include <gmock/gmock.h>

#include "rtp/samples.h"

namespace lanternhall::rtp {
namespace {

const Bytes kPayload{1, 2, 3};

Bytes packet(uint32_t ssrc, uint16_t sequence, uint32_t timestamp, uint8_t payload_type = 96) {
  return serialise({.marker = true,
                    .payload_type = payload_type,
                    .sequence = sequence,
                    .timestamp = timestamp,
                    .ssrc = ssrc,
                    .payload = kPayload});
}

class Splicing : public ::testing::Test {
 protected:
  Bytes play(Duration at, const Bytes& datagram, Codec codec = Codec::kH264) {
    if (codec != Codec::kH264 && codec != Codec::kUnknown) splicer = &audio;
    const ByteView played = splicer->splice(Time{} + at, datagram, {.codec = codec});
    return {played.begin(), played.end()};
  }

  Bytes speak(uint16_t sequence) { return play(0s, packet(7, sequence, 0), Codec::kOpus); }
  void press_key(uint16_t sequence, uint32_t ssrc = 7) {
    EXPECT_EQ(play(0s, packet(ssrc, sequence, 0, 101), Codec::kDtmf), Bytes{});
  }

  Splicer audio{MediaKind::kAudio};
  Splicer video{MediaKind::kVideo};
  Splicer* splicer = &video;
};

TEST_F(Splicing, OneRunPassesUnchangedThroughLossReorderingAndWrapAround) {
  for (const uint16_t sequence : {65534, 2, 65535, 0, 900, 1}) {
    EXPECT_EQ(play(0s, packet(7, sequence, 100)), packet(7, sequence, 100));
  }
}

TEST_F(Splicing, ANewRunContinuesFromTheNewestPacketAfterThePause) {
  play(0s, packet(7, 501, 1000));
  play(1s, packet(7, 500, 900));
  EXPECT_EQ(play(2s, packet(8, 20, 5, 100)), packet(7, 502, 181'000));
  EXPECT_EQ(play(2s, packet(8, 22, 3005, 100)), packet(7, 504, 184'000));
  EXPECT_EQ(splicer->stream(), (Stream{7, 96, Codec::kH264}));
}

TEST_F(Splicing, AnEncoderMayKeepItsSsrc) {
  play(0s, packet(7, 20'000, 0), Codec::kOpus);
  EXPECT_EQ(play(1s, packet(7, 5, 77), Codec::kOpus), packet(7, 20'001, 48'000));
  EXPECT_EQ(play(1s, packet(7, 6, 78), Codec::kOpus), packet(7, 20'002, 48'001));
}

TEST_F(Splicing, ARestartIsSeenThoughItsNumbersAreNearTheOldOnes) {
  play(0s, packet(7, 400, 5'000'000));
  // Back, with the timestamp back too; forward; and back, with the timestamp running on.
  EXPECT_EQ(play(100ms, packet(7, 0, 0)), packet(7, 401, 5'009'000));
  EXPECT_EQ(play(200ms, packet(7, 900, 77'000'000)), packet(7, 402, 5'018'000));
  EXPECT_EQ(play(700ms, packet(7, 850, 77'045'000)), packet(7, 403, 5'063'000));
}

TEST_F(Splicing, NumbersMayGoRightRoundDuringAMute) {
  play(0s, packet(7, 500, 0), Codec::kOpus);
  const uint32_t later = 48'000 * 1310;
  EXPECT_EQ(play(1310s, packet(7, 464, later), Codec::kOpus), packet(7, 501, later));
}

TEST_F(Splicing, SoundRunsOnWithTheClockThoughItsTimestampsStoodStill) {
  play(0s, packet(7, 10, 0), Codec::kOpus);
  EXPECT_EQ(play(15s, packet(7, 11, 960), Codec::kOpus), packet(7, 11, 15 * 48'000));
  EXPECT_EQ(play(15'020ms, packet(7, 12, 1920), Codec::kOpus), packet(7, 12, 15 * 48'000 + 960));
}

TEST_F(Splicing, SoundThatWasOnlyHeldUpDoesNotRunAheadOfTheClock) {
  play(0s, packet(7, 10, 0), Codec::kOpus);
  play(3s, packet(7, 11, 960), Codec::kOpus);
  EXPECT_EQ(play(3020ms, packet(7, 161, 3020 * 48), Codec::kOpus), packet(7, 12, 3020 * 48));
}

TEST_F(Splicing, TheSlideAfterOneThatCameLateIsNotStampedWithTheFuture) {
  play(7s, packet(7, 10, 0));
  EXPECT_EQ(play(8s, packet(7, 11, 8 * 90'000)), packet(7, 11, 90'000));
}

TEST_F(Splicing, APacketFromBeforeTheSeamTakesNoPlayedNumber) {
  play(0s, packet(7, 10, 0));
  play(1s, packet(8, 500, 0));
  EXPECT_EQ(play(1s, packet(8, 499, 0)), Bytes{});
}

TEST_F(Splicing, AnUnknownCodecIsNotPassedOffAsTheLastOne) {
  play(0s, packet(7, 10, 0));
  EXPECT_EQ(play(1s, packet(8, 10, 0), Codec::kUnknown), Bytes{});
  EXPECT_EQ(splicer->stream(), std::nullopt);
}

TEST_F(Splicing, AnotherCodecBringsItsOwnPayloadType) {
  play(0s, packet(7, 10, 0, 111), Codec::kOpus);
  play(1s, packet(8, 10, 0, 0), Codec::kPcmu);
  EXPECT_EQ(splicer->stream(), (Stream{7, 0, Codec::kPcmu}));
}

TEST_F(Splicing, ComfortNoiseIsLeftOutAndLeavesNoGap) {
  constexpr uint8_t kComfortNoise = 13;
  play(0s, packet(7, 10, 0, 0), Codec::kPcmu);
  const Bytes noise = packet(7, 11, 160, kComfortNoise);
  EXPECT_EQ(play(20ms, noise, Codec::kUnknown), Bytes{});
  EXPECT_EQ(play(800ms, packet(7, 12, 6400, 0), Codec::kPcmu), packet(7, 11, 6400, 0));
  EXPECT_EQ(splicer->stream(), (Stream{7, 0, Codec::kPcmu}));
}

TEST_F(Splicing, DtmfIsLeftOutAndLeavesNoGapEvenIfPacketsAreLateOrRepeated) {
  press_key(65532);
  EXPECT_EQ(speak(65533), packet(7, 65533, 0));
  for (const uint16_t sequence : {1, 65535, 1}) press_key(sequence);
  EXPECT_EQ(speak(2), packet(7, 0, 0));
  EXPECT_EQ(speak(0), packet(7, 65535, 0));
  EXPECT_EQ(speak(65534), packet(7, 65534, 0));
  EXPECT_EQ(splicer->stream(), (Stream{7, 96, Codec::kOpus}));
}

TEST_F(Splicing, DtmfThatIsLateOrHasItsOwnSsrcMovesNothing) {
  speak(10);
  speak(12);
  press_key(11);
  press_key(13, 8);
  EXPECT_EQ(speak(13), packet(7, 13, 0));
}

TEST_F(Splicing, DtmfIsForgottenBeforeItsNumberComesRoundAgain) {
  speak(0);
  press_key(1);
  for (uint32_t count = 2; count < 70'000; ++count)
    ASSERT_EQ(speak(count), packet(7, count - 1, 0));
}

TEST_F(Splicing, ANewRunForgetsTheOldOnesDtmf) {
  speak(10);
  press_key(11);
  EXPECT_EQ(play(1s, packet(8, 5, 0), Codec::kOpus), packet(7, 11, 48'000));
}

Bytes vp8(uint32_t ssrc, uint16_t sequence, uint32_t timestamp, const Bytes& payload) {
  return serialise({true, 96, sequence, timestamp, ssrc, {}, payload});
}

TEST_F(Splicing, AClockThatLeapsLeavesNoGapInVp8sCounters) {
  const auto show = [this](Duration at, const Bytes& datagram) {
    const ByteView played = video.splice(Time{} + at, datagram, {.codec = Codec::kVp8});
    return Bytes(played.begin(), played.end());
  };
  show(0s, vp8(7, 10, 0, vp8_frame(true, 100, 20, 0)));
  EXPECT_EQ(show(1s, vp8(7, 11, 5 * 90'000, vp8_frame(false, 101, 21, 0))),
            vp8(7, 11, 90'000, vp8_frame(false, 101, 21, 0)));
  EXPECT_EQ(show(2s, vp8(7, 12, 60 * 90'000, vp8_frame(false, 102, 22, 0))),
            vp8(7, 12, 180'000, vp8_frame(false, 102, 22, 0)));
}

TEST_F(Splicing, ANewRunOfVp8ContinuesItsCountersAndLatePacketsKeepTheirs) {
  const auto show = [this](Duration at, const Bytes& datagram) {
    const ByteView played = video.splice(Time{} + at, datagram, {.codec = Codec::kVp8});
    return Bytes(played.begin(), played.end());
  };
  show(0s, vp8(7, 10, 0, vp8_frame(true, 10'000, 120, 0)));
  EXPECT_EQ(show(1s, vp8(8, 500, 5, vp8_frame(true, 5000, 40, 0))),
            vp8(7, 11, 90'000, vp8_frame(true, 10'001, 121, 0)));
  EXPECT_EQ(show(1s, vp8(8, 502, 6005, vp8_frame(false, 5002, 41, 0))),
            vp8(7, 13, 96'000, vp8_frame(false, 10'003, 122, 0)));
  EXPECT_EQ(show(1s, vp8(8, 501, 3005, vp8_frame(false, 5001, 40, 1))),
            vp8(7, 12, 93'000, vp8_frame(false, 10'002, 121, 1)));
  EXPECT_EQ(show(2s, vp8(9, 0, 0, vp8_frame(false, 3, 3, 0))),
            vp8(7, 14, 186'000, vp8_frame(false, 10'005, 124, 0)))
      << "what begins between keyframes must not seem to follow";
}

TEST_F(Splicing, ChangesBetweenAQuickAndASlowEncoderGainNoTime) {
  const Time began{1h};
  uint32_t last = 0;
  for (uint32_t tick = 3; tick < 3000; ++tick) {
    const uint32_t slow = tick / 30 % 2;
    const uint32_t frame = tick - 3 * slow;
    const Bytes datagram = packet(7 + slow, frame, frame * 3600 + slow * 555'555);
    const ByteView played = video.append(began + tick * 40ms, datagram, {.codec = Codec::kH264},
                                         tick % 30 == 0, WallTime{frame * 40ms});
    const uint32_t timestamp = parse(played).value_or(Packet{}).timestamp;
    ASSERT_GT(timestamp, std::exchange(last, timestamp));
    ASSERT_LE(timestamp - frame * 3600, tick % 30 > 15 ? 0 : 3 * 3600);
  }
}

TEST_F(Splicing, WhatIsNotRtpIsNotPlayed) {
  EXPECT_EQ(play(0s, kPayload), Bytes{});
  EXPECT_EQ(splicer->stream(), std::nullopt);
}

}  // namespace
}  // namespace lanternhall::rtp
