#include <gtest/gtest.h>

#include <functional>

#include "core/flow/inflow.h"
#include "core/flow/outflow.h"
#include "core/flow/path_limit.h"
#include "core/flow/size_limit.h"
#include "core/flow/train.h"

namespace lanternhall::flow {
namespace {

constexpr Time kStart{1h};

// A datagram every 10 ms. Gives the standing queue at the end.
Duration queue_after(Duration length, const std::function<Duration(Duration)>& delay_at) {
  DelayMeter meter;
  for (Duration at{}; at < length; at += 10ms)
    meter.add(kStart + at + delay_at(at), stamp_of(Time{at}));
  return meter.standing_queue();
}

TEST(DelayMeter, ClockDriftIsNoQueue) {
  EXPECT_LT(queue_after(1h, [](Duration at) { return at / 3000; }), 10ms);
}

TEST(DelayMeter, ALongerRouteIsAQueueOnlyForAWhile) {
  const auto step = [](Duration at) { return at < 5s ? 0ms : 80ms; };

  EXPECT_GT(queue_after(6s, step), 75ms);
  EXPECT_LT(queue_after(35s, step), 5ms);
}

TEST(DelayMeter, ALongDownloadStaysAQueue) {
  const auto sawtooth = [](Duration at) { return at < 5s ? 0ms : 160ms + at % 9s / 100; };

  EXPECT_GT(queue_after(2min, sawtooth), 100ms);
}

TEST(FeedbackReports, GiveTheRateTheLossAndTheRoundTripThoughSomeAreLost) {
  Downlink downlink;
  Inflow inflow;
  Outflow outflow;
  Duration round_trip{};
  int reports = 0;
  for (int number = 0; number < 5000; ++number) {
    if (number % 5 == 4) continue;
    const Time sent = kStart + number * 2ms;
    const Time now = sent + 20ms;
    inflow.on_datagram(now, {stamp_of(sent), 1000, number % 5 == 0 ? 2U : 1U}, downlink);
    if (!inflow.has_news(now, downlink)) continue;
    const Feedback feedback = inflow.write_feedback(now, downlink);
    if (++reports % 3 != 0) round_trip = outflow.on_feedback(now + 30ms, feedback, stamp_of(now));
  }

  const Outcomes outcomes = outflow.take_outcomes();
  EXPECT_NEAR(1. * outcomes.lost / (outcomes.lost + outcomes.arrived), 0.2, 0.005);
  EXPECT_NEAR(outflow.delivered_kbps(), 3200, 100);
  EXPECT_EQ(round_trip, 50ms);
}

int packets_held_for_four_lost_reports(float return_loss) {
  Downlink downlink;
  Inflow inflow;
  PathLimit path(kStart, {});
  int reports = 0;
  int held = 0;
  for (int number = 0; number < 2000; ++number) {
    const Time now = kStart + number * 5ms;
    held += path.clear_at(now, Priority::kVideo) > now ? 1 : 0;
    path.charge(now, 1000, Priority::kVideo);
    if (number % 24 == 0) path.review(now, {.return_loss = return_loss});
    if (number % 10 == 9) continue;
    inflow.on_datagram(now, {stamp_of(now), 1000, number % 10 == 0 ? 2U : 1U}, downlink);
    if (!inflow.has_news(now, downlink)) continue;
    inflow.write_feedback(now, downlink);
    if (++reports % 40 < 36) path.follow(now, {});
  }
  return held;
}

TEST(FeedbackReports, FourLostInARowHoldNoVideoBackOnALossyPath) {
  EXPECT_EQ(packets_held_for_four_lost_reports(0.1F), 0);
  EXPECT_GT(packets_held_for_four_lost_reports(0), 0) << "such a link has dipped to nothing";
}

TEST(Inflow, TheBacklogOfAStallIsNoQueue) {
  Downlink downlink;
  Inflow inflow;
  Time now;
  for (Duration at{}; at < 1300ms; at += 10ms) {
    now = kStart + at + (at < 1s ? 0ms : 400ms - (at - 1s) / 2);
    inflow.on_datagram(now, {stamp_of(Time{at}), 1000, 1}, downlink);
  }

  EXPECT_EQ(inflow.queue(now), std::nullopt);
}

TrainResult train_through(size_t length, double kbps, size_t bucket_bytes) {
  TrainTimer timer;
  for (size_t place = 0; place < length; ++place) {
    const size_t bytes = std::max(place * kTrainWireBytes, bucket_bytes) - bucket_bytes;
    if (place % 5 == 2) continue;
    timer.add(kStart + scaled(1ms, static_cast<double>(bytes) * 8 / kbps),
              static_cast<uint8_t>(place));
  }
  return timer.result();
}

TEST(Train, ReadsTheRateBehindABucketThatItOutlasts) {
  EXPECT_NEAR(train_through(135, 20'000, 0).kbps, 20'000, 1000);
  EXPECT_NEAR(train_through(135, 20'000, 64'000).kbps, 20'000, 1500);
}

TEST(Train, ProvesLittleIfItFitsInTheBucket) {
  const TrainResult result = train_through(40, 20'000, 64'000);

  EXPECT_GT(result.kbps, 100'000U);
  EXPECT_LT(TrainShape{result.reached}.proven_kbps(), 8000);
}

TEST(TrainShape, KeepsASlowLinkBusyNoLongerThanAFastOne) {
  for (const double kbps : {400, 1500, 20'000}) {
    const double proven_kbps = TrainShape::to_prove(kbps).proven_kbps();
    EXPECT_GE(proven_kbps, kbps);
    EXPECT_LE(proven_kbps, 1.1 * kbps);
  }
}

class PathSize : public testing::Test {
 protected:
  // Sends packets of the largest size allowed, and probes, through a router that drops larger ones.
  void run(Duration length, size_t mtu) {
    for (const Time end = now + length; now < end; now += 100ms) {
      size_t largest = 100;
      for (const size_t size : {limit.bytes(), limit.take_probe(now).value_or(0)}) {
        limit.on_sent(now, size);
        if (size <= mtu) largest = std::max(largest, size);
      }
      limit.on_feedback(now, largest, 50ms);
    }
  }

  Time now = kStart;
  SizeLimit limit;
};

TEST_F(PathSize, RisesOnlyToWhatHasArrived) {
  run(60s, 1279);
  EXPECT_EQ(limit.bytes(), kLeastMtu);
  run(60s, 1492);
  EXPECT_EQ(limit.bytes(), 1492U);
}

TEST_F(PathSize, FallsWhenLargePacketsStopArriving) {
  run(2s, 1500);
  ASSERT_EQ(limit.bytes(), 1500U);
  run(1s, 1280);
  EXPECT_EQ(limit.bytes(), 1280U);
}

}  // namespace
}  // namespace lanternhall::flow
