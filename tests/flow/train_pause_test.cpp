#include <gtest/gtest.h>

#include "core/flow/ascent.h"
#include "core/flow/bottleneck.h"

namespace lanternhall::flow {
namespace {

constexpr Time kStart{1h};
constexpr double kLineKbps = 8000;
constexpr double kWireKbps = 1'000'000;

struct Pause {
  Duration from{};
  Duration length{};
};

// Through a shaper, to a timekeeper that reads nothing during the pause.
TrainTimer timed(TrainShape shape, size_t bucket_bytes, Pause pause) {
  TrainTimer timer(shape.car_bytes);
  Duration read_at{};
  for (size_t place = 0; place < shape.cars; ++place) {
    const auto bits = static_cast<double>(8 * place * shape.car_bytes);
    Duration at = scaled(1ms, std::max(bits / kWireKbps, (bits - 8. * bucket_bytes) / kLineKbps));
    if (at >= pause.from) at = std::max(at, pause.from + pause.length);
    read_at = std::max(at, read_at + Duration{3});
    timer.add(kStart + read_at, static_cast<uint8_t>(place));
  }
  return timer;
}

// What an uplink rests on after half a minute of trains, one of which meets the pause.
uint32_t footing_after(size_t bucket_bytes, int paused_train, Pause pause) {
  Bottleneck uplink = make_uplink(0);
  Random random(1);
  int trains = 0;
  for (Time now = kStart; now < kStart + 30s; now += 100ms) {
    const auto shape = uplink.ascent.train_due(now, uplink.throttle, 50'000);
    if (!shape) continue;
    uplink.ascent.on_train_sent(now, *shape, 30ms, random);
    const TrainTimer timer =
        timed(*shape, bucket_bytes, trains++ == paused_train ? pause : Pause{});
    if (timer.has_result()) uplink.on_train(now, timer.result(), random);
  }
  return std::min(uplink.footing.kbps(), uplink.throttle.kbps());
}

TEST(Train, NoPauseOfItsTimekeeperMakesALineReadFaster) {
  for (const size_t bucket_bytes : {0, 16'000, 48'000, 64'000, 100'000}) {
    EXPECT_GE(footing_after(bucket_bytes, -1, {}), 0.8 * kLineKbps) << bucket_bytes;
    for (int train = 0; train < 4; ++train) {
      for (const Duration length : {3ms, 6ms, 10ms, 20ms, 30ms, 55ms}) {
        for (Duration from{}; from < 90ms; from += from < 1ms ? Duration{50} : 2ms) {
          ASSERT_LE(footing_after(bucket_bytes, train, {from, length}), kLineKbps)
              << "a bucket of " << bucket_bytes << ", train " << train << ", a pause of "
              << to_ms(length) << " ms at " << to_ms(from);
        }
      }
    }
  }
}

// The timekeeper wakes while a router holds the next cars, so even a bunch's last car is late.
TEST(Train, TwoPausesInARowDoNotMakeALineReadFaster) {
  TrainTimer timer;
  for (uint8_t place = 0; place < 98; ++place) {
    Duration at = scaled(1ms, 8 * (1. * place * kTrainWireBytes - 64'000) / kLineKbps);
    if (at < 36ms) at = at < 24ms ? 33ms : 36ms;
    timer.add(kStart + at + Duration{3 * place}, place);
  }
  const double read_kbps = timer.has_result() ? timer.result().kbps : 0;
  // The ascent trusts nine tenths.
  EXPECT_LE(0.9 * read_kbps, 1.05 * kLineKbps);
}

}  // namespace
}  // namespace lanternhall::flow
