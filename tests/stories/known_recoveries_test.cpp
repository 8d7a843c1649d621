#include <gtest/gtest-spi.h>

#include "open_microphones.h"
#include "stories/lost_calls.h"

// Recoveries that still take over 6 s. Each test fails once its limit is kept.
namespace lanternhall::story {
namespace {

// On each of so many seeds: enough that no change of timing hides an issue on all of them.
// It begins with the setting's seed, so a test of a rare issue is quick if it names one that fails.
bool is_always_in_time(Setting setting, uint64_t seeds, const std::function<bool(Story&)>& play) {
  bool in_time = true;
  for (uint64_t played = 0; played < seeds && in_time; ++played) {
    play_unchecked(setting, [&](Story& call) { in_time = play(call); });
    setting.seed = setting.seed % seeds + 1;
  }
  return in_time;
}

// A round trip takes 0.7 s, so the join takes 4.4 s even without the election that must come first.
TEST(KnownIssue, ALoneServerThatRestartsFarAwayLetsANewcomerInWithinSixSeconds) {
  const bool in_time = is_always_in_time({.video_kbps = 0, .servers = 1}, 20, [](Story& call) {
    const Names all = numbered(5);
    call.join_all(all);
    call.impair(all, {.delay_ms = 350});
    call.run_for(5s);
    call.set_rendezvous_up(false);
    call.kill(call.host());
    call.run_for(3s);
    call.set_rendezvous_up(true);
    call.arrive("new");
    call.impair({"new"}, {.delay_ms = 350});
    return call.run_until([&] { return !call.parent("new").empty(); }, 6s);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

bool replaces_a_host_that_hears_nobody(Story& call, double loss) {
  call.join_all(numbered(6));
  call.impair(numbered(6), {.loss = {loss}});
  call.run_for(2s);
  const std::string deaf = call.host();
  if (deaf.empty()) return true;
  for (const std::string& name : numbered(6)) call.lose(kEverything).from(name).to(deaf);
  return call.run_until([&] { return !call.host().empty() && call.host() != deaf; }, 6s);
}

TEST(KnownIssue, AHostThatHearsNobodyIsReplacedWithinSixSecondsThroughLoss) {
  const bool in_time = is_always_in_time({.seed = 4617, .video_kbps = 0}, 5000, [](Story& call) {
    return replaces_a_host_that_hears_nobody(call, 0.2);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

// That issue strikes one call in 800. This keeps it from growing.
TEST(UnheardMembers, ReplaceTheirHostInTimeInNearlyEveryCall) {
  int late = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    play_unchecked({.seed = seed, .video_kbps = 0}, [&](Story& call) {
      late += replaces_a_host_that_hears_nobody(call, 0.2) ? 0 : 1;
    });
  }
  EXPECT_LE(late, 2);
}

}  // namespace
}  // namespace lanternhall::story
