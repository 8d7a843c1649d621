#include "core/media/late_speech.h"

#include <gtest/gtest.h>

namespace lanternhall::media {
namespace {

class LateSpeechTest : public testing::Test {
 protected:
  void hear(Duration age, Duration span, bool is_far = true) {
    for (const Time end = now + span; now < end; now += 100ms) {
      speech.on_heard({age});
      speech.review(now, true, [&](MemberId) { return is_far; });
    }
  }
  void hear_nothing(Duration span, bool is_fed) {
    for (const Time end = now + span; now < end; now += 100ms)
      speech.review(now, is_fed, [](MemberId) { return false; });
  }
  bool is_stale() const { return speech.since(now) != kNever; }

  LateSpeech speech;
  Time now{};
};

TEST_F(LateSpeechTest, EndsOnAPathThatIsNeverInTime) {
  hear(500ms, 10s);
  hear(1600ms, 7s);
  ASSERT_TRUE(is_stale());
  hear(500ms, 3s);
  EXPECT_FALSE(is_stale());
}

TEST_F(LateSpeechTest, IsUnderASecondOldOnlyWhereTheSpeakerIsNotFar) {
  hear(100ms, 1s);
  const Time last_in_time = now;
  hear(600ms, 3s);
  EXPECT_FALSE(is_stale());
  hear(600ms, 3s, false);
  EXPECT_LE(speech.since(now), last_in_time);
  hear(300ms, 4s, false);
  EXPECT_FALSE(is_stale());
}

TEST_F(LateSpeechTest, DatesFromBeforeATimeWithoutAFeed) {
  hear(100ms, 1s);
  const Time last_in_time = now;
  hear_nothing(4s, false);
  hear(600ms, 100ms, false);
  EXPECT_LE(speech.since(now), last_in_time);
}

TEST_F(LateSpeechTest, DatesFromTheEndOfASilence) {
  hear(100ms, 1s);
  hear_nothing(10s, true);
  const Time spoke_at = now - 600ms;
  hear(600ms, 3s, false);
  EXPECT_EQ(speech.since(now), spoke_at);
}

TEST_F(LateSpeechTest, OutlastsRoughAgesOfUnderASecond) {
  hear(1600ms, 7s);
  for (int second = 0; second < 10; ++second) {
    hear(900ms, 500ms);
    hear(1600ms, 500ms);
    EXPECT_TRUE(is_stale()) << second;
  }
}

}  // namespace
}  // namespace lanternhall::media
