#include "swarm/fleet/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/network/network.h"

namespace lanternhall::swarm {
namespace {

constexpr uint64_t kMostCalls = 1'000'000;
// A large call uses every machine of its cell, and its timings count only if all of them keep up.
// That is rare for ten virtual machines (journal/fleet-at-full-size.md).
constexpr size_t kCrossingCellSize = 3;

// How many founders each region has.
using Regions = std::vector<size_t>;

// Each further machine goes to the region whose machines carry the most.
std::vector<std::vector<MachineIndex>> divide(const Regions& regions, MachineIndex first,
                                              MachineIndex end) {
  std::vector<size_t> counts(regions.size(), 1);
  for (size_t given = regions.size(); given < end - first; ++given) {
    const auto load = [&](size_t region) {
      return static_cast<double>(regions[region]) / counts[region];
    };
    size_t busiest = 0;
    for (size_t region = 1; region < regions.size(); ++region) {
      if (load(region) > load(busiest)) busiest = region;
    }
    ++counts[busiest];
  }
  std::vector<std::vector<MachineIndex>> by_region;
  for (const size_t count : counts) {
    std::vector<MachineIndex>& own = by_region.emplace_back(count);
    std::iota(own.begin(), own.end(), first);
    first += count;
  }
  return by_region;
}

// Each region, the heaviest first, goes to the machine that carries the least.
std::vector<std::vector<MachineIndex>> share(const Regions& regions, MachineIndex first,
                                             MachineIndex end) {
  std::vector<size_t> order(regions.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](size_t r) { return regions[r]; });
  std::vector<size_t> loads(end - first);
  std::vector<std::vector<MachineIndex>> by_region(regions.size());
  for (const size_t region : order) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += regions[region];
    by_region[region] = {first + static_cast<MachineIndex>(lightest - loads.begin())};
  }
  return by_region;
}

// Calls go to the shards in turn, so that each gets as many of every group.
std::vector<scenario::CallPlan> calls_of(const scenario::Scenario& scenario, Shard shard) {
  std::vector<scenario::CallId> ids;
  uint64_t turn = 0;
  for (size_t group = 0; group < scenario.groups.size(); ++group) {
    if (scenario.groups[group].count > kMostCalls) {
      throw std::runtime_error(fmt::format("a group holds at most {} calls", kMostCalls));
    }
    for (uint64_t index = 0; index < scenario.groups[group].count; ++index) {
      if (turn++ % shard.count == shard.index) ids.push_back({group, index});
    }
  }
  // Groups of large calls usually come last, and threads are filled more evenly with them first.
  std::vector<scenario::CallPlan> plans;
  for (auto id = ids.rbegin(); id != ids.rend(); ++id) plans.emplace_back(scenario, *id);
  return plans;
}

bool takes_newcomers(const scenario::CallPlan& plan, size_t region) {
  return plan.group().joins_per_min > 0 ||
         std::ranges::any_of(plan.scenario().incidents, [&](const scenario::Incident& incident) {
           return incident.action == scenario::Action::kJoin &&
                  incident.group.value_or(plan.id().group) == plan.id().group &&
                  incident.region.value_or(region) == region;
         });
}

// The fewest machines that the regions can divide evenly. Each further one is another neighbour,
// and spreads a call over more copies of its director.
size_t cell_size(const scenario::Scenario& scenario) {
  constexpr size_t kLeast = 10;
  constexpr double kMostExcess = 1.05;
  constexpr double kParts = 1e6;
  double total = 0;
  for (const scenario::Region& region : scenario.regions) total += region.weight;
  Regions weights;
  for (const scenario::Region& region : scenario.regions)
    weights.push_back(static_cast<size_t>(kParts * region.weight / total));
  for (size_t size = std::max(kLeast, weights.size()); size < Cell::kUsualSize; ++size) {
    const auto fits = [&](size_t weight, const std::vector<MachineIndex>& own) {
      return static_cast<double>(weight * size) <= kMostExcess * kParts * own.size();
    };
    if (std::ranges::equal(weights, divide(weights, 0, size), fits)) return size;
  }
  return std::max<size_t>(Cell::kUsualSize, 2 * weights.size());
}

}  // namespace

// In each round every cell gets one call, so each gets as many of every group. A call takes the
// cell in which its members' regions carry the least.
std::vector<Cell> Cell::spread(const scenario::Scenario& scenario,
                               std::span<const scenario::CallPlan> plans, MachineIndex machines,
                               size_t size) {
  const size_t count = std::max<size_t>(1, machines / size);
  std::vector<Cell> cells(count, Cell());
  std::vector<Regions> loads(count, Regions(scenario.regions.size()));
  std::vector<size_t> waiting;
  for (const scenario::CallPlan& plan : plans) {
    if (waiting.empty()) {
      waiting.resize(count);
      std::iota(waiting.begin(), waiting.end(), 0);
    }
    std::vector<size_t> regions;
    for (NodeId node = 0; node < plan.founders(); ++node)
      regions.push_back(plan.draw_member(node).region);
    const auto chosen = std::ranges::min_element(waiting, {}, [&](size_t cell) {
      size_t load = 0;
      for (const size_t region : regions) load += loads[cell][region];
      return load;
    });
    for (const size_t region : regions) ++loads[*chosen][region];
    cells[*chosen].plans_.push_back(plan);
    waiting.erase(chosen);
  }
  for (size_t number = 0; number < count; ++number) {
    Cell& cell = cells[number];
    cell.number_ = number;
    cell.first_ = number * machines / count;
    cell.end_ = (number + 1) * machines / count;
    const bool has_enough = cell.end_ - cell.first_ >= scenario.regions.size();
    cell.by_region_ = (has_enough ? divide : share)(loads[number], cell.first_, cell.end_);
  }
  return cells;
}

std::vector<Cell> Cell::all(const scenario::Scenario& scenario, MachineIndex machines, Shard shard,
                            std::optional<Crossing> crossing) {
  std::vector<scenario::CallPlan> plans = calls_of(scenario, shard);
  if (!crossing) return spread(scenario, plans, machines, cell_size(scenario));
  if (crossing->machines < 2 || crossing->machines >= machines) {
    throw std::runtime_error(fmt::format(
        "--crossing-machines must be at least 2, and fewer than the {} that play a shard's peers",
        machines));
  }
  std::vector<const scenario::CallPlan*> by_size;
  by_size.reserve(plans.size());
  for (const scenario::CallPlan& plan : plans) by_size.push_back(&plan);
  std::ranges::stable_sort(by_size, std::greater{}, &scenario::CallPlan::founders);
  const auto count = static_cast<size_t>(std::ceil(crossing->share * plans.size()));
  std::vector<scenario::CallPlan> largest;
  for (const scenario::CallPlan* plan : std::span(by_size).first(count)) largest.push_back(*plan);

  std::vector<Cell> cells = spread(scenario, largest, crossing->machines, kCrossingCellSize);
  for (Cell& cell : cells) cell.splits_every_call_ = true;
  const size_t first_whole = cells.size();
  for (MachineIndex machine = crossing->machines; machine < machines; ++machine) {
    Cell& cell = cells.emplace_back(Cell());
    cell.number_ = cells.size() - 1;
    cell.first_ = machine;
    cell.end_ = machine + 1;
    cell.by_region_.assign(scenario.regions.size(), {machine});
  }
  std::vector<size_t> loads(cells.size() - first_whole);
  for (const scenario::CallPlan* plan : std::span(by_size).subspan(count)) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += plan->founders();
    cells[first_whole + (lightest - loads.begin())].plans_.push_back(*plan);
  }
  return cells;
}

Cell::Cell(const scenario::Scenario& scenario, MachineIndex machines, MachineIndex machine,
           Shard shard, std::optional<Crossing> crossing) {
  for (Cell& cell : all(scenario, machines, shard, crossing)) {
    if (cell.holds(machine)) *this = std::move(cell);
  }
}

MachineIndex Cell::partner_of(MachineIndex machine) const {
  if (!splits_every_call_) return machine;
  return machine + 1 < end_ ? machine + 1 : first_;
}

std::vector<PlacedCall> Cell::place_calls() const {
  std::vector<PlacedCall> calls;
  std::vector<size_t> turns(by_region_.size());
  for (const scenario::CallPlan& plan : plans_) calls.push_back({plan, {plan, *this, turns}});
  return calls;
}

Placement::Placement(const scenario::CallPlan& plan, const Cell& cell, std::vector<size_t>& turns)
    : by_region_(plan.scenario().regions.size()) {
  std::vector<size_t> added(by_region_.size());
  const auto take_next = [&](size_t region) {
    const std::vector<MachineIndex>& all = cell.machines_in(region);
    const MachineIndex machine = all[(turns[region] + added[region]) % all.size()];
    if (added[region]++ < all.size()) by_region_[region].push_back(machine);
    machines_.push_back(machine);
    return machine;
  };
  scenario::Households households;
  std::vector<NodeId> homes;  // of each founder: the first node of its household
  for (NodeId node = 0; node < plan.founders(); ++node) {
    const scenario::MemberPlan member = households.house(node, plan.draw_member(node));
    founders_.push_back(member.lives_with == kNoNode ? take_next(member.region)
                                                     : founders_[member.lives_with]);
    homes.push_back(member.lives_with == kNoNode ? node : member.lives_with);
  }
  if (std::ranges::count(founders_, founders_.front()) == std::ssize(founders_)) {
    const NodeId last_home = std::ranges::max(homes);
    const MachineIndex partner = cell.partner_of(founders_.front());
    for (size_t node = 0; node < founders_.size(); ++node) {
      if (homes[node] == last_home) founders_[node] = partner;
    }
    machines_.push_back(partner);
  }
  for (size_t region = 0; region < by_region_.size(); ++region) {
    turns[region] += added[region];
    if (added[region] == 0 && takes_newcomers(plan, region)) take_next(region);
  }
  std::ranges::sort(machines_);
  machines_.erase(std::unique(machines_.begin(), machines_.end()), machines_.end());
}

MachineIndex Placement::machine_of(NodeId node, size_t region) const {
  if (node < founders_.size()) return founders_[node];
  const std::vector<MachineIndex>& near = by_region_[region];
  return near[node % near.size()];
}

}  // namespace lanternhall::swarm
