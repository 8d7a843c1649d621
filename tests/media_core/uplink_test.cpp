#include "core/media/uplink/uplink.h"

#include <gtest/gtest.h>

namespace lanternhall::media {
namespace {

class ClaimedUplink : public testing::Test {
 protected:
  // Datagrams wait for the pacer, no queue stands beyond it, and a fifth of them is lost.
  void stay_saturated_for(Duration length, double delivered_kbps = 2300) {
    for (const Time end = now + length; now < end; now += 250ms) {
      uplink.review(now, {.reporting_hops = 2,
                          .clear_hops = 2,
                          .arrived = 80,
                          .lost = 20,
                          .delivered_kbps = delivered_kbps,
                          .saturated = true});
    }
  }

  double pace_kbps() const {
    constexpr size_t kBytes = 1'000'000;
    Uplink idle = uplink;
    idle.charge(now, 0);
    const Time before = idle.reopens();
    idle.charge(now, kBytes);
    return kBytes * 8 / to_ms(idle.reopens() - before);
  }

  Time now{1h};
  Uplink uplink{3000};
};

TEST_F(ClaimedUplink, ABriefBacklogChangesNothing) {
  stay_saturated_for(750ms);
  EXPECT_EQ(uplink.kbps(), 3000U);
  EXPECT_LT(pace_kbps(), 3000);
}

TEST_F(ClaimedUplink, ALastingBacklogShedsLoadBeforeItTriesAFasterPace) {
  stay_saturated_for(1500ms);
  EXPECT_EQ(uplink.kbps(), 2300U);
  EXPECT_LT(pace_kbps(), 3000);
  stay_saturated_for(3s);
  EXPECT_GT(pace_kbps(), 3000);
}

TEST_F(ClaimedUplink, AFasterPaceIsTriedGentlyNearTheClaimAndBoldlyFarFromIt) {
  stay_saturated_for(4s);
  EXPECT_LT(pace_kbps(), 3300);
  stay_saturated_for(6s);
  EXPECT_GT(pace_kbps(), 9000);
}

TEST_F(ClaimedUplink, ChildrenThatLeaveDoNotLowerTheFigureAgain) {
  stay_saturated_for(1500ms);
  stay_saturated_for(250ms, 1100);
  EXPECT_EQ(uplink.kbps(), 2300U);
}

TEST_F(ClaimedUplink, VideoWaitsForAQueueInTheModemToDrain) {
  const UplinkEvidence bloated{
      .reporting_hops = 2, .strained_hops = 2, .queue = 600ms, .delivered_kbps = 1000};
  EXPECT_FALSE(uplink.review(now, bloated));
  EXPECT_FALSE(uplink.open(now + 500ms));
  EXPECT_TRUE(uplink.open(now + 600ms));
}

TEST_F(ClaimedUplink, OneChildsQueueHoldsUpNobodyElse) {
  uplink.review(now, {.reporting_hops = 3, .strained_hops = 1, .clear_hops = 2, .queue = 600ms});
  EXPECT_TRUE(uplink.open(now));
}

TEST_F(ClaimedUplink, AudioThatOutranThePaceHoldsVideoBackForASecondAtMost) {
  for (int packet = 0; packet < 100'000; ++packet) uplink.charge(now, 200);
  EXPECT_FALSE(uplink.open(now + 900ms));
  EXPECT_TRUE(uplink.open(now + 1s));
}

TEST_F(ClaimedUplink, OnlyAClearlyFasterTrainRaisesThePace) {
  uplink.on_probe_result(3600);
  EXPECT_LT(pace_kbps(), 3000);
  uplink.on_probe_result(6000);
  EXPECT_GT(pace_kbps(), 5000);
}

}  // namespace
}  // namespace lanternhall::media
