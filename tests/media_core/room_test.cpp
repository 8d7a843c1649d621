#include "core/media/uplink/room.h"

#include <gtest/gtest.h>

#include "core/media/hop/repair_plan.h"
#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

class Rate : public testing::Test {
 protected:
  void carry(double kbps, Duration length) {
    for (const Time end = now + length; now < end; now += 250ms) {
      if (kbps > 0) rate.count(static_cast<size_t>(kbps * 250 / 8) - kPacketOverheadBytes);
      rate.review(now, true);
    }
  }

  CallRate rate;
  Time now = kStart;
};

TEST_F(Rate, IgnoresKeyframesOverlapsAndSilence) {
  carry(1500, 3s);
  const uint32_t settled = rate.kbps();
  EXPECT_NEAR(settled, 1500, 50);
  for (int round = 0; round < 10; ++round) {
    carry(3000, 500ms);
    carry(1450, 3s);
    carry(0, 30s);
    carry(100, 5s);
    carry(1500, 4s);
    ASSERT_EQ(rate.kbps(), settled);
  }
}

TEST_F(Rate, RisesWithinSecondsAndFallsOnlyMuchLater) {
  carry(1000, 5s);
  carry(8000, 3s);
  EXPECT_NEAR(rate.kbps(), 8000, 300);
  carry(500, 15s);
  EXPECT_NEAR(rate.kbps(), 8000, 300);
  carry(500, 15s);
  EXPECT_NEAR(rate.kbps(), 500, 20);
}

TEST(Room, ComfortableChildrenStillFitAtTwentyPercentLoss) {
  for (uint32_t uplink = 200; uplink < 200'000; uplink += 137) {
    const Room room = room_for(uplink, 1000, 8);
    ASSERT_LE(room.comfortable * 1000 / 0.8, uplink);
    ASSERT_LE(room.comfortable, room.most);
    ASSERT_LE(room.most * 1000, uplink);
    ASSERT_LE(room.most, room.audio_only);
    ASSERT_LE(room.audio_only, 8U);
  }
}

TEST(Room, SixMegabitLinksStillBranchThreeWays) {
  EXPECT_EQ(room_for(6000, CallRate().kbps(), 8).comfortable, 3U);
}

TEST(Room, AChildThatCanTakeLittleLeavesTheRestOfItsSeat) {
  const std::vector<uint32_t> light{400, 400, 400, 400};
  const std::vector<uint32_t> ample{5000, 5000};

  EXPECT_EQ(room_for(7000, 2000, 2000, 8).most, 3U);
  EXPECT_EQ(room_for(7000, 2000, 2000, 8, ample).most, 3U);
  EXPECT_EQ(room_for(7000, 2000, 2000, 8, light).most, 5U);
}

TEST(RepairPlan, AddsRedundancyOnlyAsTimeRunsOutOrListenersGrow) {
  EXPECT_EQ(spare_datagrams(4, {.loss = 0, .later_rounds = 0}), 0U);
  EXPECT_EQ(spare_datagrams(4, {.loss = 0.2F, .later_rounds = 3}), 0U);
  const uint32_t one_round = spare_datagrams(4, {.loss = 0.2F, .later_rounds = 1});
  EXPECT_GT(one_round, 0U);
  EXPECT_GT(spare_datagrams(4, {.loss = 0.2F, .later_rounds = 0}), one_round);
  EXPECT_GT(spare_datagrams(
                4, {.loss = 0.2F, .later_rounds = 3, .listeners = 20, .age = 100ms, .round = 80ms}),
            0U);
}

TEST(RepairPlan, TriesAudioMoreOftenAsRoundsRunOutOrListenersGrow) {
  EXPECT_EQ(audio_tries({.loss = 0}), 1U);
  EXPECT_EQ(audio_tries({.loss = 0.005F, .later_rounds = 1}), 1U);
  EXPECT_EQ(audio_tries({.loss = 0.1F, .later_rounds = 1}), 3U);
  EXPECT_EQ(audio_tries({.loss = 0.1F, .later_rounds = 1, .listeners = 10}), 4U);
  EXPECT_EQ(audio_tries({.loss = 0.1F}), 5U);
}

}  // namespace
}  // namespace lanternhall::media
