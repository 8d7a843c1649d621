#include <gtest/gtest.h>

#include "core/flow/throttle.h"

namespace lanternhall::flow {
namespace {

// A talker whose bucket has run dry. Its audio and control take half of the line.
TEST(ADeepQueue, IsDrainedWithinSixSecondsThoughFeedbackOverstatesTheLine) {
  constexpr double kLineKbps = 520;
  constexpr Duration kStep = 10ms;
  constexpr Duration kDeepest = 1200ms;
  Throttle throttle({5000, 5000}, 2);
  Duration queue = kDeepest;
  Time now = Time{} + 1h;
  throttle.rest(now);
  const Time began = now;
  for (; now < began + 10s && queue > 200ms; now += kStep) {
    const auto send = [&](size_t bytes, Priority priority) {
      if (throttle.clear_at(now, priority) > now) return;
      throttle.charge(now, bytes, priority);
      queue += scaled(1ms, 8. * static_cast<double>(bytes) / kLineKbps);
    };
    send(320, Priority::kAudio);
    send(900, Priority::kVideo);
    queue = std::min(queue - kStep, kDeepest);
    if ((now + kStep - began) % Throttle::kReviewInterval != Duration{}) continue;
    throttle.review(now, {.queue = queue,
                          .delay = queue,
                          .round_trip = queue + 50ms,
                          .delivered_kbps = 1.3 * kLineKbps,
                          .outcomes = {.arrived = 15}});
  }

  EXPECT_LT(to_ms(now - began), 6000);
}

}  // namespace
}  // namespace lanternhall::flow
