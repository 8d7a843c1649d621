#include "swarm/fleet/placement.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <set>

#include "scenario/file/parser.h"

namespace lanternhall::swarm {
namespace {

const char* const kFleet = R"(
name = "fleet"
seed = 1
duration_s = 1
regions = [{name = "a", weight = 6}, {name = "b", weight = 3}, {name = "c", weight = 1}]
links = [{name = "l", weight = 1, up_kbps = 9000, down_kbps = 9000}]
calls = [{name = "small", count = 2000, size = [6, 12], joins_per_min = 1},
         {name = "large", count = 200, size = 60}]
)";

class Fleets : public testing::TestWithParam<MachineIndex> {};

TEST_P(Fleets, EveryCallHasOneCellAndEveryMachineFewNeighbours) {
  const scenario::Scenario fleet = scenario::parse(kFleet, "fleet.toml");
  const MachineIndex machines = GetParam();
  std::set<uint64_t> placed;
  std::map<MachineIndex, std::set<MachineIndex>> neighbours;
  std::map<MachineIndex, std::set<size_t>> regions;
  for (MachineIndex next = 0; next < machines;) {
    const Cell cell(fleet, machines, next);
    const std::vector<PlacedCall> calls = cell.place_calls();
    const auto large = std::ranges::count_if(
        calls, [](const PlacedCall& call) { return call.plan.id().group == 1; });
    EXPECT_NEAR(large, calls.size() / 11.0, 1);
    for (const auto& [plan, placement] : calls) {
      EXPECT_TRUE(placed.insert(scenario::number_of(plan.id(), 2)).second);
      const NodeId newcomers = plan.id().group == 0 ? 3 : 0;
      for (NodeId node = 0; node < plan.founders() + newcomers; ++node) {
        const size_t region = plan.draw_member(node).region;
        const MachineIndex machine = placement.machine_of(node, region);
        ASSERT_TRUE(cell.holds(machine) && placement.uses(machine));
        regions[machine].insert(region);
        neighbours[machine].insert(placement.machines().begin(), placement.machines().end());
      }
      EXPECT_GE(placement.machines().size(), std::min<size_t>(machines, machines < 40 ? 1 : 3));
    }
    while (cell.holds(next)) ++next;
  }
  EXPECT_EQ(placed.size(), 2200);
  for (const auto& [machine, others] : neighbours) {
    EXPECT_LE(others.size(), Cell::kUsualSize * 3 / 2);
    EXPECT_LE(regions[machine].size(), machines < 3 ? 3 : 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, Fleets, testing::Values(1, 2, 3, 59, 60, 200, 1000));

class Seeds : public testing::TestWithParam<uint64_t> {};

// A one-core machine behind a tunnel holds about 30 peers, and the mean here is 21.
TEST_P(Seeds, AThousandMachinesShareTheFleetEvenly) {
  constexpr MachineIndex kMachines = 1000;
  scenario::Scenario fleet = scenario::load(SWARM_SCENARIOS "/fleet.toml");
  scenario::scale(fleet, 0.034);
  fleet.seed = GetParam();
  std::vector<double> peers(kMachines);
  std::vector<double> cells;
  for (MachineIndex next = 0; next < kMachines;) {
    const Cell cell(fleet, kMachines, next);
    double& in_cell = cells.emplace_back();
    for (const PlacedCall& call : cell.place_calls()) {
      for (const MachineIndex machine : call.placement.founders()) ++peers[machine];
      in_cell += call.plan.founders();
    }
    while (cell.holds(next)) ++next;
  }
  const double all = std::reduce(cells.begin(), cells.end());
  EXPECT_NEAR(all / kMachines, 21, 1);
  EXPECT_LE(std::ranges::max(peers), 30);
  EXPECT_LE(std::ranges::max(cells), 1.2 * all / cells.size());
}

INSTANTIATE_TEST_SUITE_P(Any, Seeds, testing::Range<uint64_t>(20, 30));

TEST(FullSize, NoMachineIsMuchFullerThanTheRestOrHasManyNeighbours) {
  constexpr MachineIndex kMachines = 100;
  scenario::Scenario fleet = scenario::load(SWARM_SCENARIOS "/full-size.toml");
  scenario::scale(fleet, 0.1);
  std::vector<double> peers(kMachines);
  for (const Cell& cell : Cell::all(fleet, kMachines)) {
    std::set<MachineIndex> used;
    for (const auto& [plan, placement] : cell.place_calls()) {
      for (const MachineIndex machine : placement.founders()) ++peers[machine];
      used.insert(placement.machines().begin(), placement.machines().end());
      if (plan.group().name != "small") continue;
      const std::set own(placement.founders().begin(), placement.founders().end());
      ASSERT_EQ(placement.machines().size(), own.size()) << "only another group has newcomers";
    }
    EXPECT_EQ(used.size(), 10);
  }
  EXPECT_LE(std::ranges::max(peers), 1.1 * std::reduce(peers.begin(), peers.end()) / kMachines);
}

TEST(FullSize, InTwoShardsATenthOfTheCallsCrossMachinesWithEveryLargeOne) {
  constexpr MachineIndex kMachines = 120;
  constexpr Crossing kCrossing{.share = 0.1, .machines = 30};
  const scenario::Scenario fleet = scenario::load(SWARM_SCENARIOS "/full-size.toml");
  std::set<uint64_t> placed;
  size_t crossing = 0;
  for (uint32_t shard = 0; shard < 2; ++shard) {
    std::vector<double> peers(kMachines);
    for (const Cell& cell : Cell::all(fleet, kMachines, {shard, 2}, kCrossing)) {
      for (const auto& [plan, placement] : cell.place_calls()) {
        ASSERT_TRUE(placed.insert(plan.truth().number).second);
        const std::set used(placement.founders().begin(), placement.founders().end());
        ASSERT_TRUE(std::ranges::includes(placement.machines(), used));
        ASSERT_EQ(used.size() > 1, *used.rbegin() < kCrossing.machines);
        ASSERT_EQ(used.size() > 1, placement.machines().size() > 1);
        ASSERT_TRUE(used.size() > 1 || plan.group().name == "small");
        crossing += used.size() > 1 ? 1 : 0;
        for (const MachineIndex machine : placement.founders()) ++peers[machine];
      }
    }
    const auto whole = peers.begin() + kCrossing.machines;
    EXPECT_LE(*std::max_element(peers.begin(), whole),
              1.3 * std::reduce(peers.begin(), whole) / kCrossing.machines);
    EXPECT_EQ(std::count(whole, peers.end(), 1200), kMachines - kCrossing.machines);
  }
  EXPECT_EQ(placed.size(), 40'000);
  EXPECT_EQ(crossing, 4000);
}

TEST(Shards, HoldEveryCallOnce) {
  const scenario::Scenario fleet = scenario::parse(kFleet, "fleet.toml");
  std::set<uint64_t> placed;
  for (uint32_t shard = 0; shard < 3; ++shard) {
    const std::vector<PlacedCall> calls = Cell(fleet, 1, 0, {shard, 3}).place_calls();
    EXPECT_NEAR(calls.size(), 2200 / 3.0, 1);
    for (const PlacedCall& call : calls) {
      EXPECT_TRUE(placed.insert(scenario::number_of(call.plan.id(), 2)).second);
    }
  }
  EXPECT_EQ(placed.size(), 2200);
}

}  // namespace
}  // namespace lanternhall::swarm
