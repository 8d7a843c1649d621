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

// A longer route with heavy loss can pass for a crowd, and the uplink may be capped meanwhile.
TEST(Throttle, ARememberedCrowdDoesNotExplainAQueueOnTheWayOut) {
  Throttle throttle({14'000, 14'000}, 2);
  Time now = kStart;
  throttle.rest(now);
  const auto review = [&](Duration queue, Duration delay) {
    throttle.charge(now, size_t{900} * 15, Priority::kAudio);
    now += Throttle::kReviewInterval;
    throttle.review(now, {.queue = queue,
                          .delay = delay,
                          .round_trip = 200ms,
                          .delivered_kbps = 500,
                          .others_crowded = true});
  };
  for (const Duration delay : {40ms, 50ms, 60ms, 60ms}) review(0ms, delay);
  ASSERT_TRUE(throttle.crowded());
  for (int reviews = 0; reviews < 8 && !throttle.on_trial(); ++reviews) review(100ms, 160ms);
  EXPECT_TRUE(throttle.on_trial());
}

// A camera's few hundred kbit/s on a fast link.
class LightLoad : public testing::Test {
 protected:
  static constexpr uint32_t kLinkKbps = 7000;

  LightLoad() { throttle_.rest(now_); }

  void review(size_t sent_kbps, Evidence evidence, int times = 1) {
    evidence.round_trip = 40ms;
    for (; times > 0; --times) {
      throttle_.charge(now_, sent_kbps * 15, Priority::kVideo);
      now_ += Throttle::kReviewInterval;
      throttle_.review(now_, evidence);
    }
  }
  // The queue fills at once, and has gone when the trial ends.
  void surge(size_t sent_kbps, double delivered_kbps) {
    review(sent_kbps, {.queue = 0ms, .delivered_kbps = delivered_kbps}, 8);
    review(sent_kbps,
           {.queue = 100ms, .delay = 100ms, .delivered_kbps = delivered_kbps, .surges = true});
    ASSERT_TRUE(throttle_.on_trial());
    review(100, {.queue = 0ms, .delivered_kbps = delivered_kbps}, 2);
    ASSERT_FALSE(throttle_.on_trial());
  }

  Throttle throttle_{{kLinkKbps, kLinkKbps}, 2};
  Time now_ = kStart;
};

TEST_F(LightLoad, IsBlamedOnlyForTheSecondSurgeThroughWhichNearlyAllOfItCame) {
  surge(330, 270);
  EXPECT_EQ(throttle_.rate().kbps, kLinkKbps);
  surge(330, 270);
  EXPECT_LT(throttle_.rate().kbps, 270U);
}

TEST_F(LightLoad, RegainsItsRateIfAQueueOutlastsItsCut) {
  surge(900, 400);
  ASSERT_LT(throttle_.rate().kbps, 400U);
  review(90, {.queue = 0ms, .delay = 60ms, .delivered_kbps = 90}, 10);
  EXPECT_EQ(throttle_.rate().kbps, kLinkKbps);
}

TEST_F(LightLoad, KeepsItsCutWhileItStillFillsTheLinkOrTheQueueIsLong) {
  surge(900, 400);
  review(390, {.queue = 0ms, .delay = 60ms, .delivered_kbps = 390}, 10);
  review(90, {.queue = 0ms, .delay = 600ms, .delivered_kbps = 90}, 10);
  EXPECT_LT(throttle_.rate().kbps, 400U);
}

TEST(Throttle, ALongSurgeHushesEvenControlUntilItHasDrained) {
  Throttle throttle({3000, 3000}, 2);
  Time now = kStart;
  throttle.rest(now);
  const auto pace_after = [&](Duration queue) {
    throttle.charge(now, size_t{throttle.on_trial() ? 50U : 2000U} * 15, Priority::kVideo);
    now += Throttle::kReviewInterval;
    throttle.review(now, {.queue = queue,
                          .delay = queue,
                          .round_trip = 400ms,
                          .delivered_kbps = 400,
                          .surges = queue > 0ms});
    return throttle.pace_kbps();
  };
  pace_after(0ms);
  EXPECT_GT(pace_after(120ms), 100U);
  EXPECT_LT(pace_after(300ms), 50U);
  EXPECT_LT(pace_after(300ms), 50U);
  for (int reviews = 0; reviews < 2; ++reviews) pace_after(300ms);
  EXPECT_GT(pace_after(300ms), 100U);
}

struct Review {
  size_t sent_kbps = 0;
  Duration queue{};
  double delivered_kbps = 0;
  int32_t lost_of_100 = 0;
};

// The least that the throttle allowed, and what it allows at the end.
std::pair<uint32_t, uint32_t> kbps_through(std::initializer_list<Review> reviews) {
  Throttle throttle({14'000, 14'000}, 2);
  Time now = kStart;
  throttle.rest(now);
  uint32_t least_kbps = throttle.kbps();
  for (const Review& one : reviews) {
    throttle.charge(now, one.sent_kbps * 15, Priority::kVideo);
    now += Throttle::kReviewInterval;
    throttle.review(now, {.queue = one.queue,
                          .delay = one.queue,
                          .round_trip = 200ms,
                          .delivered_kbps = one.delivered_kbps,
                          .outcomes = {100 - one.lost_of_100, one.lost_of_100}});
    least_kbps = std::min(least_kbps, throttle.kbps());
  }
  return {least_kbps, throttle.kbps()};
}

TEST(Throttle, WhatAStallHasHeldIsNoMeasureOfTheRate) {
  const Review trickle{150, 0ms, 150};
  const Review held{150, 220ms, 55};
  EXPECT_EQ(kbps_through({trickle, trickle, trickle, held, held, held, trickle, trickle}).first,
            14'000U);

  const Review stream{1500, 0ms, 1500};
  EXPECT_EQ(kbps_through({stream, stream, stream, {1500, 160ms, 106}, stream, stream}).first,
            14'000U);
}

TEST(Throttle, WhatWasDeliveredBeforeThePeerBeganToSpeakIsNoMeasureOfTheRate) {
  const Review silent{60, 0ms, 60};
  const Review speaking{1500, 0ms, 1500};
  const auto [least_kbps, last_kbps] = kbps_through(
      {silent, {3000, 38ms, 120}, {2000, 44ms, 200}, {1500, 40ms, 300}, speaking, speaking});
  EXPECT_EQ(least_kbps, 14'000U);
}

TEST(Throttle, AQueueThatAnUploadFillsBesideASteadyStreamIsNoMeasureOfTheRate) {
  const Review beside{1100, 140ms, 1090};
  const auto [least_kbps, last_kbps] = kbps_through({{1100, 0ms, 1100},
                                                     {1100, 116ms, 530},
                                                     {1100, 188ms, 800},
                                                     {1100, 130ms, 1500},
                                                     beside,
                                                     beside,
                                                     beside,
                                                     beside,
                                                     beside,
                                                     beside,
                                                     beside,
                                                     beside});
  EXPECT_EQ(least_kbps, 14'000U);
}

TEST(Throttle, AQueueThatShowedBothWaysOnlyAtFirstHoldsNoPicturesBack) {
  Throttle throttle({14'000, 14'000}, 2);
  Time now = kStart;
  throttle.rest(now);
  const auto review = [&](Duration queue, Duration delay) {
    throttle.charge(now, 15'000, Priority::kVideo);
    now += Throttle::kReviewInterval;
    throttle.review(now, {.queue = queue, .delay = delay, .delivered_kbps = 1000});
  };
  for (const Duration delay : {40ms, 60ms, 80ms, 90ms}) review(0ms, delay);
  ASSERT_LT(throttle.kbps(), 1000U);

  for (int count = 0; count < 40; ++count) review(90ms, 90ms);
  EXPECT_GT(throttle.kbps(), 5000U);
}

TEST(Throttle, AudioRaisesThePaceNoFurtherThanFeedbackFollows) {
  Throttle throttle({14'000, 14'000}, 2);
  Time now = kStart;
  throttle.rest(now);
  for (int review = 0; review < 24; ++review) {
    const bool overloads = review < 6;
    const Duration queue = overloads ? review * 60ms : 0ms;
    throttle.charge(now, size_t{overloads ? 3000 : throttle.pace_kbps()} * 15, Priority::kAudio);
    now += Throttle::kReviewInterval;
    throttle.review(now,
                    {.queue = queue, .delay = queue, .round_trip = 100ms, .delivered_kbps = 800});
  }

  EXPECT_GT(throttle.pace_kbps(), 800U);
  EXPECT_LT(throttle.pace_kbps(), 1100U);
}

TEST(Throttle, AQueueThatOverflowedGrosslyIsItsOwnThoughItDrainsSlowly) {
  const Review slowed{700, 130ms, 1270, 5};
  const auto [least_kbps, last_kbps] = kbps_through({{8000, 0ms, 8000},
                                                     {12'000, 99ms, 2400, 30},
                                                     {14'000, 134ms, 1300, 70},
                                                     {1200, 138ms, 1270, 85},
                                                     slowed,
                                                     slowed,
                                                     slowed,
                                                     slowed,
                                                     slowed,
                                                     slowed,
                                                     slowed});
  EXPECT_LE(last_kbps, 1300U);
}

TEST(Throttle, FindsAPolicerWithinHalfASecond) {
  const Review policed{8000, 0ms, 1300, 84};
  EXPECT_LE(kbps_through({{8000, 0ms, 8000}, policed, policed, policed, policed}).second, 1500U);
}

TEST(Throttle, DoesNotTakeARunOfBurstsForAPolicerOnALinkThatLosesBothWays) {
  Throttle throttle({14'000, 14'000}, 2);
  Time now = kStart;
  throttle.rest(now);
  for (int review = 0; review < 8; ++review) {
    throttle.charge(now, 120'000, Priority::kVideo);
    now += Throttle::kReviewInterval;
    throttle.review(
        now, {.queue = 0ms, .delivered_kbps = 2400, .outcomes = {30, 70}, .return_loss = 0.15F});
    ASSERT_FALSE(throttle.on_trial());
  }
}

bool is_tried(int32_t lost_of_100, float return_loss) {
  const Evidence evidence{.queue = 0ms,
                          .outcomes = {.arrived = 100 - lost_of_100, .lost = lost_of_100},
                          .return_loss = return_loss};
  LossWatch watch;
  for (Time now = kStart; now < kStart + 2s; now += Throttle::kReviewInterval) {
    watch.count(now, evidence);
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
