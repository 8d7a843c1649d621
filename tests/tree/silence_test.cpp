#include "core/tree/silence.h"

#include <gtest/gtest.h>

#include "core/media/feed_gate.h"

namespace lanternhall::tree {
namespace {

const Contact kClean{.round_trip_spread = 5ms, .loss = 0};

Duration limit(const SilenceGauge& gauge, Duration at, const Contact& parent = kClean) {
  return gauge.limit(parent, kHeartbeatInterval, kFewestMissed * kHeartbeatInterval, Time{at});
}

TEST(SilenceGauge, WaitsLongerOnALossyLinkUnlessDatagramsAreDense) {
  SilenceGauge gauge;
  const Contact lossy{.round_trip_spread = 5ms, .loss = 0.2F};
  EXPECT_LE(limit(gauge, 0s), 80ms);
  EXPECT_GT(limit(gauge, 0s, lossy), 140ms);
  for (int i = 0; i < 200; ++i) gauge.observe({4ms}, Time{});
  EXPECT_LT(limit(gauge, 0s, lossy), 100ms);
  EXPECT_LT(gauge.limit(lossy, kBriskInterval, kFewestMissed * kBriskInterval, Time{}), 60ms);
}

TEST(SilenceGauge, IgnoresOneStallButLearnsRepeatedPausesAndThenForgets) {
  SilenceGauge gauge;
  const Duration calm = limit(gauge, 0s);
  gauge.observe({400ms}, Time{});
  EXPECT_EQ(limit(gauge, 0s), calm);
  for (int second = 1; second < 10; ++second) gauge.observe({200ms}, Time{second * 1s});
  EXPECT_GT(limit(gauge, 10s), 1s);
  EXPECT_EQ(limit(gauge, 60s), calm);
}

TEST(SilenceGauge, IgnoresItsOwnStallsButLearnsBurstsOfLossAndThenForgets) {
  SilenceGauge gauge;
  const Duration calm = limit(gauge, 0s);
  for (int second = 0; second < 10; ++second) {
    gauge.observe({.length = 400ms, .own = true}, Time{second * 1s});
  }
  EXPECT_EQ(limit(gauge, 10s), calm);
  for (int second = 10; second < 20; ++second) gauge.observe({200ms, 9}, Time{second * 1s});
  EXPECT_GT(limit(gauge, 20s), 600ms);
  EXPECT_EQ(limit(gauge, 3min), calm);
}

TEST(SilenceGauge, DoesNotWaitLongPastPlayingForBurstsFarShorterThanThat) {
  SilenceGauge gauge;
  for (int burst = 0; burst < 40; ++burst) gauge.observe({120ms, 9}, Time{burst * 500ms});
  EXPECT_EQ(limit(gauge, 20s), 500ms);
}

}  // namespace
}  // namespace lanternhall::tree
