#include <gtest/gtest-spi.h>

#include "open_microphones.h"
#include "scenario/file/parser.h"
#include "sim/fleet/scenario_run.h"

// Limits of rate and size that are still broken. Each test fails once its limit is kept.
namespace lanternhall::story {
namespace {

// In the first of so many seeds that has any. Enough calls show each issue below that no change of
// timing hides it in all of them.
uint64_t first_violations(check::Violation kind, int seeds, const std::string& file) {
  uint64_t count = 0;
  for (int seed = 1; seed <= seeds && count == 0; ++seed) {
    const scenario::Scenario scenario =
        scenario::parse("seed = " + std::to_string(seed) + file, "overload.toml");
    const check::Results results =
        sim::run_fleet(sim::scenario_fleet(scenario, 1, ""), 1, 1).run.results;
    count = results.violations[static_cast<size_t>(kind)].count;
  }
  return count;
}

// A parent can take the cap for an upload, or for a link that all share.
TEST(KnownIssue, ChildrenLeaveAParentWhenEveryUplinkIsCappedAtOnce) {
  const uint64_t overbookings = first_violations(check::Violation::kOverbooked, 80, R"(
name = "caps"
warm_up_s = 8
duration_s = 12
told = []
links = [{name = "l", weight = 1, up_kbps = 20000, down_kbps = 100000, queue_ms = 40, delay_ms = 6, jitter_ms = 3}]
calls = [{name = "a", count = 1, size = 14}]
events = [{at_s = 2, over_s = 3, do = "impair", who = "all", up_kbps = 1300, for_s = 8}]
)");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overbookings, 0U), "");
}

constexpr const char* kDeepQueues = R"(
name = "thin"
warm_up_s = 6
duration_s = 9
told = []
links = [
  {name = "shaped", weight = 2, up_kbps = 520, down_kbps = 6000, queue_ms = 2500, delay_ms = 25, jitter_ms = 8, burst_kb = 200},
  {name = "cable", weight = 1, up_kbps = 12000, down_kbps = 60000, delay_ms = 8, jitter_ms = 3},
]
calls = [{name = "a", count = 1, size = 6, speakers = 2, speaker_change_s = 10}]
)";

TEST(KnownIssue, TalkersOnThinLinesWithDeepQueuesAreHeardWithinSixSeconds) {
  const uint64_t orphans = first_violations(check::Violation::kOrphaned, 200, kDeepQueues);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(orphans, 0U), "orphans");
}

// That issue strikes one such call in six. If the queue goes unseen or undrained, it is over half.
TEST(DeepQueues, AreDrainedInTimeInMostCalls) {
  scenario::Scenario scenario = scenario::parse(std::string("seed = 1") + kDeepQueues, "deep.toml");
  scenario.groups.front().count = 80;
  EXPECT_LT(sim::run_fleet(sim::scenario_fleet(scenario, 1, ""), 1, 1).failed_calls, 30U);
}

TEST(KnownIssue, AFalseClaimIsLoweredBehindABucketThatOutlastsEveryTrain) {
  LinkKind shaped{.name = "shaped", .up_kbps = 2000, .down_kbps = 1e5, .delay_ms = 5};
  shaped.burst_kb = 2000;
  Story call({.video_kbps = 0});
  call.join_all(numbered(3), {.link = kFibre});
  call.join("boaster", {.link = shaped, .max_children = 0, .claimed_kbps = 8000});
  call.run_for(20s);

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(call.stats("boaster").uplink_kbps, 3500U), "");
}

}  // namespace
}  // namespace lanternhall::story
