#include "core/flow/throttle.h"

#include <gtest/gtest.h>

namespace lanternhall::flow {
namespace {

constexpr Time kStart{1h};

// What went into a deep buffer before the trial still comes out, ever later, for a while after.
TEST(Throttle, AQueueThatIsStillComingToLightIsNotTakenForAnothers) {
  constexpr uint32_t kCapKbps = 1280;
  Throttle throttle({14'000, 14'000}, 2);
  Time now = kStart;
  throttle.rest(now);
  for (const Duration queue : {0ms, 0ms, 132ms, 132ms, 260ms, 380ms, 380ms, 440ms, 440ms, 440ms,
                               440ms, 300ms, 150ms, 0ms}) {
    const size_t sent_kbps = throttle.on_trial() ? 500 : 4000;
    throttle.charge(now, sent_kbps * 15, Priority::kVideo);
    now += Throttle::kReviewInterval;
    throttle.review(
        now,
        {.queue = queue, .delay = queue, .round_trip = 40ms + queue, .delivered_kbps = kCapKbps});
    ASSERT_FALSE(throttle.sharing());
  }

  EXPECT_LE(throttle.rate().kbps, kCapKbps);
}

bool is_tried(int32_t lost_of_100, float return_loss) {
  const Evidence evidence{.queue = 0ms,
                          .outcomes = {.arrived = 100 - lost_of_100, .lost = lost_of_100},
                          .return_loss = return_loss};
  LossWatch watch;
  for (Time now = kStart; now < kStart + 2s; now += Throttle::kReviewInterval) {
    watch.count(now, evidence.outcomes);
    if (watch.suspect(now, evidence)) return true;
  }
  return false;
}

TEST(LossWatch, HeavyLossOnTheWayBackExcusesItsLikeButNoFlood) {
  EXPECT_FALSE(is_tried(45, 0.2F));
  EXPECT_FALSE(is_tried(55, 0.42F));
  EXPECT_TRUE(is_tried(90, 0.42F));
}

}  // namespace
}  // namespace lanternhall::flow
