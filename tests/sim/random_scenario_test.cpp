#include "sim/search/random_scenario.h"

#include <gmock/gmock.h>

#include <map>

#include "scenario/file/parser.h"

namespace lanternhall::sim {
namespace {

TEST(Search, DrawsHomesAndGalleriesInSomeCallsButNotAll) {
  constexpr int kCalls = 1000;
  std::map<std::string, int> calls;
  for (uint64_t seed = 0; seed < kCalls; ++seed) {
    const scenario::Scenario drawn = scenario::parse(random_scenario(seed), "drawn");
    const scenario::LinkKind& link = drawn.links.back();
    const scenario::CallGroup& group = drawn.groups.at(0);
    calls["told"] += drawn.told.region;
    calls["burst_kb"] += link.burst_kb > 0;
    calls["mtu"] += link.mtu < 1500;
    calls["household"] += link.household.high > 1;
    calls["trace_up"] += link.trace_up != nullptr;
    calls["trace_down"] += link.trace_down != nullptr;
    calls["packet_bytes"] += group.packet_bytes == 1500;
    calls["keyframe_ratio"] += group.keyframe_ratio > 5;
    calls["cameras"] += group.cameras.high > 0;
    calls["layers_kbps"] += !group.layers_kbps.empty();
    calls["tiles"] += group.tiles != 9;
    calls["pins"] += group.pins > 0;
  }
  for (const auto& [key, count] : calls) {
    EXPECT_THAT(count, testing::AllOf(testing::Gt(kCalls / 50), testing::Lt(kCalls / 2))) << key;
  }
}

}  // namespace
}  // namespace lanternhall::sim
