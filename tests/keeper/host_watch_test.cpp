#include "core/keeper/server/host_watch.h"

#include <gtest/gtest.h>

#include "keeper/bed.h"

// The machine has notes for far fewer calls than a server may lose at once.
namespace lanternhall::keeper::testing {
namespace {

class ManyCalls : public ::testing::Test {
 protected:
  static constexpr uint8_t kCalls = 100;

  void start() {
    watch.emplace(cheap_suite(), Secret{1}, notes, true, now, [this] { return era; });
  }
  void lose_the_disk() {
    watch->go_on(now);
    now += 1s;
    ++era;
    start();
  }
  void elect_in(uint8_t call, Duration after = 1s) {
    watch->note(RecordId{call}, MemberId{call}, 7, true, now += after);
  }
  // Whether the server says that nobody but the host it names has hosted since then.
  bool has_watched(uint8_t call, Time since) const {
    return now - watch->last_host(RecordId{call}, now).watched_for <= since;
  }

  HostWatch::Notes notes{};
  Time now{1h};
  keeper::Run era = 1;
  std::optional<HostWatch> watch;
};

TEST_F(ManyCalls, DoNotKeepEachOtherFromReopeningUnasked) {
  start();
  for (uint8_t call = 1; call <= kCalls; ++call) elect_in(call);
  const Time last_confirmed = now - 2s;
  lose_the_disk();
  for (uint8_t call = 1; call <= kCalls; ++call) {
    EXPECT_TRUE(has_watched(call, last_confirmed)) << int{call};
    elect_in(call, 100ms);
  }
}

// The second loss comes with a restart, or a receipt shows it in the middle of a run.
TEST_F(ManyCalls, NeverHideThatSomeoneHasHosted) {
  for (const bool restarts : {true, false}) {
    start();
    lose_the_disk();
    const Time before = now;
    for (uint8_t call = 1; call <= kCalls; ++call) elect_in(call, 100ms);
    restarts ? lose_the_disk() : void(++era);
    for (uint8_t call = 1; call <= kCalls; ++call) {
      const bool is_named = watch->last_host(RecordId{call}, now).member == MemberId{call};
      EXPECT_TRUE(is_named || !has_watched(call, before)) << int{call};
      elect_in(call, 100ms);
    }
  }
}

}  // namespace
}  // namespace lanternhall::keeper::testing
