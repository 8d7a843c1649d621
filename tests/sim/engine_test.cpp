#include <gmock/gmock.h>

#include "sim/engine/drifting_clock.h"
#include "sim/engine/event_queue.h"
#include "sim/engine/model_disk.h"

namespace lanternhall::sim {
namespace {

using scenario::DiskFate;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(EventQueue, AgreesWithASortedMapNearAndFar) {
  EventQueue<int> queue;
  std::multimap<Time, int> model;
  Random random(1);
  Time now;
  for (int item = 0; item < 200'000; ++item) {
    const std::array<Duration, 4> reaches{1us, 200us, 300ms, 5s};
    const Time time = now + random.between(0us, reaches[random.below(reaches.size())]);
    queue.push(time, item);
    model.emplace(time, item);

    const Time limit = now + random.between(0us, random.chance(0.001) ? 2s : 1ms);
    while (const auto due = queue.pop_before(limit)) {
      ASSERT_EQ(std::pair(due->time, due->item), (std::pair<Time, int>(*model.begin())));
      model.erase(model.begin());
    }
    ASSERT_TRUE(model.empty() || model.begin()->first >= limit);
    now = limit;
  }
}

TEST(DriftingClock, RunsAtItsRateAndWakesNeitherEarlyNorLate) {
  for (const double ppm : {-10'000.0, -100.0, 0.0, 37.0, 10'000.0}) {
    const DriftingClock clock(240h, ppm);
    EXPECT_NEAR((clock.read(Time{101s}) - clock.read(Time{1s}) - 100s).count(), ppm * 100, 2);
    for (Time local{240h + 1s}; local < Time{264h}; local += 7'654'321us) {
      ASSERT_GE(clock.read(clock.reaches(local)), local);
      ASSERT_LT(clock.read(clock.reaches(local) - 1us), local);
    }
  }
}

class Disk : public testing::Test {
 protected:
  // Nothing if the write is unfinished.
  std::optional<bool> append(uint8_t byte, size_t keep, Time at, Duration wait = 5ms) {
    disk.begin({.header = Bytes{byte}, .keep = keep, .append = {{byte}}}, at);
    const auto finished = disk.finish_next(at + wait);
    return finished ? std::optional(finished->durable) : std::nullopt;
  }

  ModelDisk disk{{5, 5}, Random(1)};
};

TEST_F(Disk, LosesAWriteThatHadNotFinished) {
  EXPECT_EQ(append(1, 0, Time{1s}), true);
  EXPECT_EQ(append(2, 1, Time{2s}, 4ms), std::nullopt);
  disk.lose_power(DiskFate::kIntact, Time{2004ms});
  EXPECT_FALSE(disk.finish_next(Time{3s}));
  EXPECT_THAT(disk.stored().records, ElementsAre(Bytes{1}));
}

TEST_F(Disk, AnOldOneIsAsItWasTenSecondsEarlier) {
  append(1, 0, Time{1s});
  append(2, 1, Time{9s});
  append(3, 1, Time{11s});
  append(4, 2, Time{19s});
  disk.lose_power(DiskFate::kOld, Time{20s});
  EXPECT_THAT(disk.stored().records, ElementsAre(Bytes{1}, Bytes{2}));
  EXPECT_EQ(disk.stored().header, Bytes{2});

  disk.lose_power(DiskFate::kEmpty, Time{21s});
  EXPECT_THAT(disk.stored().records, IsEmpty());
  EXPECT_THAT(disk.stored().header, IsEmpty());
}

TEST_F(Disk, AFullOneRefusesAndChangesNothing) {
  disk.set_full(true);
  EXPECT_EQ(append(1, 0, Time{1s}), false);
  EXPECT_THAT(disk.stored().records, IsEmpty());
}

}  // namespace
}  // namespace lanternhall::sim
