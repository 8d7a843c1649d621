#include "rtp/audio_guard.h"

#include <gtest/gtest.h>

namespace lanternhall::rtp {
namespace {

using Verdict = AudioGuard::Verdict;

class Guard : public testing::Test {
 protected:
  // The verdict on the last of these packets, which share one timestamp.
  Verdict frame(uint32_t ssrc, int packets, size_t bytes) {
    const Bytes payload(bytes);
    Packet packet{.timestamp = timestamp += 960, .ssrc = ssrc, .payload = payload};
    Verdict verdict{};
    for (; packets > 0; --packets) {
      packet.sequence = ++sequence;
      verdict = guard.judge(now, serialise(packet));
    }
    return verdict;
  }

  AudioGuard guard;
  Time now{1h};
  uint32_t timestamp = 0;
  uint16_t sequence = 0;
};

TEST_F(Guard, PassesTheDearestOpusAndWhatAPauseHasHeld) {
  for (int count = 0; count < 3000; ++count, now += 20ms) {
    ASSERT_EQ(frame(1, 1, 1275), Verdict::kAudio);
  }
  now += 5s;
  for (int count = 0; count < 250; ++count) ASSERT_EQ(frame(1, 1, 160), Verdict::kAudio);
}

TEST_F(Guard, PassesTheBacklogOfAnyStopButNoFloodAfterIt) {
  for (const size_t bytes : {160, 1275}) {
    for (int count = 0; count < 100; ++count, now += 20ms) frame(1, 1, bytes);
    now += 60s;
    for (int count = 0; count < 3000; ++count) ASSERT_EQ(frame(1, 1, bytes), Verdict::kAudio);
  }
  now += 1h;
  for (int count = 0; count < 600; ++count, now += 2ms) frame(1, 1, 1300);
  EXPECT_EQ(frame(1, 1, 1300), Verdict::kTooFast);
  now += 1h;
  for (int count = 0; count < 100; ++count) frame(2, 1, 1300);
  EXPECT_EQ(frame(2, 1, 1300), Verdict::kTooFast) << "another sender has no backlog";
}

TEST_F(Guard, PassesKeyPresses) {
  for (int count = 0; count < 50; ++count, now += 200ms) ASSERT_EQ(frame(1, 9, 4), Verdict::kAudio);
}

TEST_F(Guard, StopsASmallCameraAndNotTheMicrophoneBesideIt) {
  for (int count = 0; count < 600; ++count, now += 33ms) {
    const Verdict camera = frame(2, 2, 600);
    ASSERT_TRUE(count < 10 || camera == Verdict::kVideo) << count;
    ASSERT_EQ(frame(1, 1, 130), Verdict::kAudio);
  }
}

TEST_F(Guard, PassesNothingOfAFloodUntilItEnds) {
  const Bytes not_rtp(1316);
  for (int count = 0; count < 5000; ++count, now += 2ms) {
    const Verdict verdict = guard.judge(now, not_rtp);
    ASSERT_TRUE(count < 100 || verdict == Verdict::kTooFast) << count;
  }
  for (int count = 0; count < 60; ++count, now += 20ms) frame(1, 1, 80);
  EXPECT_EQ(frame(1, 1, 80), Verdict::kAudio);
}

}  // namespace
}  // namespace lanternhall::rtp
