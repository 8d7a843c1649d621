#include "core/flow/pacer.h"

#include <gtest/gtest.h>

#include <map>

#include "core/flow/delay_meter.h"

namespace lanternhall::flow {
namespace {

constexpr uint32_t kKbps = 2000;

// Each sender offers a datagram whenever it may. Gives the share of the pace that each one got.
std::map<Priority, double> shares_among(std::initializer_list<Priority> senders) {
  constexpr size_t kBytes = 200;
  constexpr Duration kLength = 60s;
  Pacer pacer(kKbps);
  std::map<Priority, double> shares;
  for (Time now{}; now < Time{kLength}; now += 200us) {
    for (const Priority priority : senders) {
      if (pacer.clear_at(now, priority) > now) continue;
      pacer.charge(now, kBytes, priority);
      shares[priority] += kBytes * 8 / to_ms(kLength) / kKbps;
    }
  }
  return shares;
}

TEST(Pacer, NoPriorityGetsMoreThanThePace) {
  for (const Priority priority : {Priority::kControl, Priority::kAudio, Priority::kVideo,
                                  Priority::kForwarded, Priority::kBulk}) {
    EXPECT_NEAR(shares_among({priority})[priority], 1, 0.02);
  }
}

TEST(Pacer, RoutineControlKeepsNoQueueThatATrialWouldCount) {
  Pacer pacer(kKbps);
  for (Time now{}; now < Time{5s}; now += 200us) {
    if (pacer.clear_at(now, Priority::kRoutine) <= now) pacer.charge(now, 900, Priority::kRoutine);
    ASSERT_LT(pacer.backlog(now), kStandingQueue);
  }
}

TEST(Pacer, TrafficThatItCannotHoldBackShutsControlOutOnlyBriefly) {
  Pacer pacer(200);
  Time now{};
  for (; now < Time{2s}; now += 10ms) pacer.charge(now, 1000, Priority::kControl);
  EXPECT_LT(pacer.clear_at(now, Priority::kControl), now + 500ms);
}

TEST(Pacer, VideoGivesWayToAudio) {
  EXPECT_LT(shares_among({Priority::kVideo, Priority::kAudio})[Priority::kVideo], 0.01);
}

TEST(Pacer, VideoLeavesBulkATenth) {
  EXPECT_NEAR(shares_among({Priority::kVideo, Priority::kBulk})[Priority::kBulk], 0.1, 0.02);
}

TEST(Pacer, AFloodOfControlLeavesAudioHalf) {
  auto shares = shares_among({Priority::kControl, Priority::kAudio});

  EXPECT_NEAR(shares[Priority::kAudio], 0.5, 0.02);
  EXPECT_NEAR(shares[Priority::kControl], 0.5, 0.02);
}

TEST(Pacer, AHoldStopsOnlyVideo) {
  const Time now{1h};
  Pacer pacer(kKbps);
  pacer.hold_until(now + 300ms);

  EXPECT_EQ(pacer.clear_at(now, Priority::kVideo), now + 300ms);
  EXPECT_LE(pacer.clear_at(now, Priority::kAudio), now);
  EXPECT_LE(pacer.clear_at(now, Priority::kControl), now);
}

TEST(Pacer, AFloodOfRoutineControlHasABoundedShareAndShutsOutNoOtherControl) {
  auto shares = shares_among({Priority::kRoutine, Priority::kAudio});
  EXPECT_NEAR(shares[Priority::kRoutine], 1. / 6, 0.02);

  const Time now{1h};
  Pacer pacer(kKbps);
  while (pacer.clear_at(now, Priority::kRoutine) <= now) pacer.charge(now, 200, Priority::kRoutine);
  EXPECT_LT(pacer.backlog(now), 60ms);
  EXPECT_LE(pacer.clear_at(now, Priority::kControl), now);
}

}  // namespace
}  // namespace lanternhall::flow
