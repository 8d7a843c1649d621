#include <gmock/gmock.h>

#include "scenario/file/parser.h"
#include "sim/fleet/scenario_run.h"

namespace lanternhall::sim {
namespace {

// Each call has members on both sides, or all on the far side, so each is one that the cut touches.
constexpr std::string_view kHalfIsCutOff = R"(
name = "half"
seed = 3
warm_up_s = 6
duration_s = 15
regions = [{name = "near", weight = 1}, {name = "far", weight = 1}]
links = [{name = "l", weight = 1, up_kbps = 9000, down_kbps = 9000, delay_ms = 8, jitter_ms = 4}]
calls = [{name = "six", count = 30, size = 6, video_kbps = 0}]
events = [{label = "cut", at_s = 1, do = "partition", who = "all", region = "far", for_s = 8}]
)";

// If every ballot were urgent, the figures would be about twice these limits.
TEST(APartitionsEnd, BringsEachServerFewDatagramsForEachCall) {
  const scenario::Scenario scenario = scenario::parse(kHalfIsCutOff, "half.toml");
  const check::Results results = run_fleet(scenario_fleet(scenario, 1, ""), 1, 1).run.results;
  const auto afterwards = std::span(results.rendezvous_requests.values).subspan(9, 5);
  const double shares = 3.0 * results.calls;

  EXPECT_EQ(results.violation_count(), 0);
  EXPECT_LE(std::ranges::max(afterwards) / shares, 25);
  EXPECT_LE(std::reduce(afterwards.begin(), afterwards.end()) / shares, 90);
}

}  // namespace
}  // namespace lanternhall::sim
