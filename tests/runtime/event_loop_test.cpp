#include <sys/eventfd.h>

#include <list>
#include <thread>

#include "core/base/random.h"
#include "runtime/fixtures.h"

namespace lanternhall {
namespace {

TEST(EventLoop, TimersFireInOrderAndNeverEarlyHoweverTheyWereMoved) {
  EventLoop loop;
  Random random(1);
  const Time start = boot_time();
  std::vector<Time> wanted(200);
  std::vector<Time> fired;
  std::list<Timer> timers;
  for (Time& due : wanted) {
    timers.emplace_back(loop, [&] {
      EXPECT_GE(boot_time(), due);
      fired.push_back(due);
    });
  }
  for (int round = 0; round < 3; ++round) {
    auto due = wanted.begin();
    for (Timer& timer : timers) {
      *due = random.chance(0.2) ? kNever : start + Duration(random.next() % 30'000);
      timer.set(*due++);
    }
  }
  std::vector<Time> expected = wanted;
  std::erase(expected, kNever);
  std::ranges::sort(expected);

  run_until(loop, [&] { return fired.size() == expected.size(); });
  EXPECT_EQ(fired, expected);
}

TEST(EventLoop, ATimerThatIsAlwaysDueStarvesNoOtherWork) {
  EventLoop loop;
  Timer restless(loop, [&] { restless.set(kLongAgo); });
  restless.set(kLongAgo);
  bool ran = false;
  const std::jthread other([&] { loop.post([&] { ran = true; }); });
  EXPECT_TRUE(run_until(loop, [&] { return ran; }));
}

TEST(EventLoop, AWatchThatAnotherHandlerDestroyedIsNotCalled) {
  EventLoop loop;
  const std::array ready{Descriptor(eventfd(1, 0)), Descriptor(eventfd(1, 0))};
  std::array<std::optional<Watch>, 2> watches;
  int calls = 0;
  for (const int index : {0, 1}) {
    watches[index].emplace(loop, ready[index].get(), [&, index] {
      ++calls;
      watches[1 - index].reset();
    });
  }
  run_until(loop, [&] { return calls > 0; });
  EXPECT_EQ(calls, 1);
}

TEST(EventLoop, AHandlerThatThrowsCostsNoOtherWork) {
  EventLoop loop;
  int failures = 0;
  int done = 0;
  loop.on_failure([&](const std::exception&) { ++failures; });
  const auto fail = [] { throw std::runtime_error("no descriptor"); };
  const Descriptor ready(eventfd(1, 0));
  const Watch watch(loop, ready.get(), fail);
  const BeforeWaiting hook(loop, fail);
  Timer timer(loop, fail);
  timer.set(kLongAgo);
  for (int task = 0; task < 3; ++task) {
    loop.post(fail);
    loop.post([&] { ++done; });
  }
  EXPECT_TRUE(run_until(loop, [&] { return done == 3; }));
  EXPECT_GE(failures, 6);
}

}  // namespace
}  // namespace lanternhall
