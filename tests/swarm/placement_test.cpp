#include "swarm/fleet/placement.h"

#include <gmock/gmock.h>

#include <map>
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
    const std::vector<uint64_t> calls = cell.calls();
    const auto large =
        std::ranges::count_if(calls, [](uint64_t number) { return number % 2 == 1; });
    EXPECT_NEAR(large, calls.size() / 11.0, 1);
    for (const uint64_t number : calls) {
      EXPECT_TRUE(placed.insert(number).second);
      const scenario::CallPlan plan(fleet, scenario::call_numbered(number, 2));
      const Placement placement(plan, cell);
      const Seat newcomers = plan.id().group == 0 ? 3 : 0;
      for (Seat seat = 0; seat < plan.founders() + newcomers; ++seat) {
        const size_t region = plan.draw_member(seat).region;
        const MachineIndex machine = placement.machine_of(seat, region);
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

}  // namespace
}  // namespace lanternhall::swarm
