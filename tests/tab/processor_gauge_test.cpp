#include "browser/carrier/processor_gauge.h"

#include <gtest/gtest.h>

namespace lanternhall::browser {
namespace {

class AProcessor : public testing::Test {
 protected:
  // The times are those of a real Chromium, multiplied by `slowness`.
  void run(Duration length, Duration every, uint32_t datagrams, int slowness = 1) {
    for (const Time end = now + length; now < end; now += every) {
      const Duration takes = slowness * (120us + datagrams * 40us);
      changes += gauge.on_turn({now, now + takes, datagrams, now + every}) ? 1 : 0;
    }
  }

  ProcessorGauge gauge;
  Time now{1h};
  int changes = 0;
};

TEST_F(AProcessor, ReadsTheSameAsALeafAndAsARelay) {
  run(1s, 20ms, 1);
  EXPECT_EQ(gauge.datagrams_per_second(), 0U);
  run(20s, 20ms, 1);
  EXPECT_NEAR(gauge.datagrams_per_second(), 17'500, 500);
  run(20s, 2ms, 7);
  EXPECT_EQ(changes, 1);
}

TEST_F(AProcessor, ThatSlowsDownIsKnownWithinTenSecondsAndSoIsItsRecovery) {
  run(20s, 2ms, 7);
  run(10s, 2ms, 7, 4);
  EXPECT_LT(gauge.datagrams_per_second(), 7'000U);
  run(40s, 2ms, 7);
  EXPECT_GT(gauge.datagrams_per_second(), 13'000U);
  EXPECT_FALSE(gauge.stalls());
}

TEST_F(AProcessor, IsNotJudgedByOneLongTurnOrASleep) {
  run(20s, 20ms, 1);
  gauge.on_turn({now, now + 2s, 1, now + 2s});
  now += 1h;
  run(20s, 20ms, 1);
  EXPECT_EQ(changes, 1);
}

TEST_F(AProcessor, WhoseTimersKeepComingLateStallsUntilItHasLongBeenSteady) {
  for (int stalls = 0; stalls < 5; ++stalls) {
    EXPECT_FALSE(gauge.stalls() && stalls < 4);
    run(1500ms, 20ms, 1);
    now += 60ms;
  }
  run(25s, 20ms, 1);
  EXPECT_TRUE(gauge.stalls());
  run(10s, 20ms, 1);
  EXPECT_FALSE(gauge.stalls());
}

}  // namespace
}  // namespace lanternhall::browser
