#include "swarm/notes/neighbour.h"

#include <gmock/gmock.h>

#include <numeric>

#include "core/base/random.h"
#include "swarm/fleet/fleet_clock.h"

namespace lanternhall::swarm {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct End final : Neighbour::Listener {
  explicit End(uint64_t process) { restart(process, Time{}); }
  void restart(uint64_t process, Time now) {
    neighbour = std::make_unique<Neighbour>(0, process, now, *this);
    calls.clear();
  }
  void on_note(MachineIndex /*machine*/, uint64_t call, Note note) override {
    EXPECT_GE(note.time, neighbour->complete_until());
    calls.push_back(call);
  }
  void on_suspicion(MachineIndex /*machine*/, bool now_suspected) override {
    suspected = now_suspected;
  }
  void on_silence(MachineIndex /*machine*/, Time from, Time until) override {
    silences.emplace_back(from, until);
  }

  std::unique_ptr<Neighbour> neighbour;
  std::vector<uint64_t> calls;
  std::vector<std::pair<Time, Time>> silences;
  bool suspected = false;
};

class Neighbours : public testing::Test {
 protected:
  struct InFlight {
    End* to;
    Heartbeat head;
    Bytes notes;
  };

  void play(Duration length, size_t notes_each_step = 0) {
    for (const Time end = now + length; now < end; now += 10ms) {
      for (size_t n = 0; n < notes_each_step; ++n) {
        a.neighbour->tell(told++, {now, 1, Applied{.text = std::string(random.below(900), 'x')}},
                          false);
      }
      poll(a, b);
      poll(b, a);
      for (; !wire.empty() && wire.begin()->first <= now; wire.erase(wire.begin())) {
        const auto& [to, head, notes] = wire.begin()->second;
        to->neighbour->receive(now, head, notes);
      }
    }
  }
  void poll(End& from, End& to) {
    from.neighbour->poll(now, now, [&](const Heartbeat& head, ByteView notes) {
      for (int copies = random.chance(0.1) ? 2 : 1; copies > 0; --copies) {
        if (random.chance(loss)) continue;
        wire.emplace(now + random.between(0ms, 60ms),
                     InFlight{&to, head, {notes.begin(), notes.end()}});
      }
    });
  }
  std::vector<uint64_t> all_told() const {
    std::vector<uint64_t> all(told);
    std::iota(all.begin(), all.end(), 0);
    return all;
  }

  Random random{1};
  Time now;
  double loss = 0;
  uint64_t told = 0;
  End a{1};
  End b{1};
  std::multimap<Time, InFlight> wire;
};

TEST_F(Neighbours, NotesComeOnceAndInOrderThroughLossCopiesAndReordering) {
  loss = 0.3;
  play(5s, 1);
  play(5s);
  EXPECT_EQ(b.calls, all_told());
  EXPECT_TRUE(a.neighbour->has_all_notes());
  EXPECT_GT(b.neighbour->complete_until(), now - 1s);
}

TEST_F(Neighbours, APartitionHoldsTheCheckerBackAndIsReportedWhenItHeals) {
  play(1s, 1);
  loss = 1;
  play(3s, 1);
  EXPECT_TRUE(b.suspected);
  EXPECT_LE(b.neighbour->complete_until(), Time{1s});
  EXPECT_THAT(b.silences, IsEmpty());
  loss = 0;
  play(3s);
  EXPECT_FALSE(b.suspected);
  EXPECT_EQ(b.calls, all_told());
  ASSERT_EQ(b.silences.size(), 1);
  EXPECT_NEAR(to_ms(b.silences[0].second - b.silences[0].first), 3000, 150);
}

TEST_F(Neighbours, ARestartedMachineIsToldEverythingAgainAndItsFirstRunIsLost) {
  play(2s, 1);
  b.restart(2, now);
  play(3s);
  EXPECT_EQ(b.calls, all_told());
  EXPECT_THAT(a.silences, ElementsAre(testing::Pair(testing::Lt(Time{2s}), kNever)));
}

TEST_F(Neighbours, ALongSilenceStopsHoldingTheCheckerBack) {
  play(1s);
  loss = 1;
  play(Neighbour::kLostAfter + 1s);
  EXPECT_EQ(b.neighbour->complete_until(), kNever);
  EXPECT_FALSE(b.neighbour->is_present());
  EXPECT_THAT(b.silences, ElementsAre(testing::Pair(testing::Le(Time{1s}), kNever)));
}

TEST(FleetClock, MovesUpToANeighbourButNeverBackOrToAWrongClock) {
  FleetClock clock;
  clock.start_in(-10s);
  clock.hear(Time{12s});
  EXPECT_GE(clock.now(), Time{12s});
  clock.hear(Time{11s});
  EXPECT_GE(clock.now(), Time{12s});
  clock.hear(Time{1h});
  EXPECT_LT(clock.now(), Time{1h});
}

}  // namespace
}  // namespace lanternhall::swarm
