#include "session/freeze_meter.h"

#include <gtest/gtest.h>

namespace lanternhall {
namespace {

class Freezes : public testing::Test {
 protected:
  void play(int frames, Duration interval) {
    for (; frames > 0; --frames) meter.on_frame(now += interval, MemberId{1});
  }

  FreezeMeter meter;
  Time now;
};

TEST_F(Freezes, BeginAt183MsAt30FramesASecond) {
  play(60, 33ms);
  play(1, 182ms);
  EXPECT_EQ(meter.totals().freezes, 0);
  play(60, 33ms);
  play(1, 183ms);
  EXPECT_EQ(meter.totals().freezes, 1);
  EXPECT_EQ(meter.totals().frozen, 183ms);
}

TEST_F(Freezes, SlowVideoNeedsThreeIntervals) {
  play(60, 200ms);
  play(1, 599ms);
  EXPECT_EQ(meter.totals().freezes, 0);
}

TEST_F(Freezes, ALongSilenceIsAPauseAndHidesNoLaterFreeze) {
  play(60, 33ms);
  play(1, 60s);
  play(5, 33ms);
  play(1, 200ms);
  EXPECT_EQ(meter.totals().pauses, 1);
  EXPECT_EQ(meter.totals().paused, 60s);
  EXPECT_EQ(meter.totals().freezes, 1);
}

TEST_F(Freezes, APictureThatWasStoppedOnPurposeHasNone) {
  play(60, 33ms);
  meter.on_stopped(MemberId{1});
  play(1, 2s);
  play(5, 33ms);
  play(1, 200ms);
  EXPECT_EQ(meter.totals().frozen, 200ms);
}

}  // namespace
}  // namespace lanternhall
