#include "swarm/fleet/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "scenario/network/network.h"

namespace lanternhall::swarm {
namespace {

constexpr uint64_t kMostCalls = 1'000'000;

using Regions = std::vector<scenario::Region>;

// The regions, weighted by their members rather than by the calls that are at home there.
Regions by_members(const scenario::Scenario& scenario) {
  double at_home = 0;
  double away = 0;
  for (const scenario::CallGroup& group : scenario.groups) {
    const double members = static_cast<double>(group.count) * (group.size.low + group.size.high);
    at_home += members * group.home_share;
    away += members * (1 - group.home_share);
  }
  double total = 0;
  for (const scenario::Region& region : scenario.regions) total += region.weight;
  Regions regions = scenario.regions;
  for (size_t region = 0; region < regions.size(); ++region) {
    double share = at_home;
    for (size_t home = 0; home < regions.size(); ++home) {
      const double weight = scenario.regions[home].weight;
      if (home != region && weight < total) share += away * weight / (total - weight);
    }
    regions[region].weight *= share;
  }
  return regions;
}

// Each further machine goes to the region whose machines carry the most.
std::vector<std::vector<MachineIndex>> divide(const Regions& regions, MachineIndex first,
                                              MachineIndex end) {
  std::vector<size_t> counts(regions.size(), 1);
  for (size_t given = regions.size(); given < end - first; ++given) {
    const auto load = [&](size_t region) { return regions[region].weight / counts[region]; };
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
  std::ranges::stable_sort(order, std::greater{}, [&](size_t r) { return regions[r].weight; });
  std::vector<double> loads(end - first);
  std::vector<std::vector<MachineIndex>> by_region(regions.size());
  for (const size_t region : order) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += regions[region].weight;
    by_region[region] = {first + static_cast<MachineIndex>(lightest - loads.begin())};
  }
  return by_region;
}

bool takes_newcomers(const scenario::CallPlan& plan) {
  return plan.group().joins_per_min > 0 ||
         std::ranges::any_of(plan.scenario().incidents, [](const scenario::Incident& incident) {
           return incident.action == scenario::Action::kJoin;
         });
}

}  // namespace

Cell::Cell(const scenario::Scenario& scenario, MachineIndex machines, MachineIndex machine)
    : scenario_(scenario) {
  const size_t usual = std::max<size_t>(kUsualSize, 2 * scenario.regions.size());
  cells_ = std::max<size_t>(1, (machines + usual / 2) / usual);
  while ((number_ + 1) * machines / cells_ <= machine) ++number_;
  first_ = number_ * machines / cells_;
  end_ = (number_ + 1) * machines / cells_;
  const Regions regions = by_members(scenario);
  by_region_ = end_ - first_ >= regions.size() ? divide(regions, first_, end_)
                                               : share(regions, first_, end_);
}

std::vector<uint64_t> Cell::calls() const {
  std::vector<uint64_t> calls;
  uint64_t turn = 0;
  for (size_t group = 0; group < scenario_.groups.size(); ++group) {
    if (scenario_.groups[group].count > kMostCalls) {
      throw std::runtime_error(fmt::format("a group holds at most {} calls", kMostCalls));
    }
    for (uint64_t index = 0; index < scenario_.groups[group].count; ++index) {
      if (turn++ % cells_ != number_) continue;
      calls.push_back(scenario::number_of({group, index}, scenario_.groups.size()));
    }
  }
  // Groups of large calls usually come last, and threads are filled more evenly with them first.
  std::ranges::reverse(calls);
  return calls;
}

Placement::Placement(const scenario::CallPlan& plan, const Cell& cell)
    : rotation_(plan.random(scenario::Purpose::kMachine, kNoSeat).next() >> 1),
      by_region_(plan.scenario().regions.size()) {
  std::vector<size_t> seated(by_region_.size());
  const auto take_next = [&](size_t region) {
    const std::vector<MachineIndex>& all = cell.machines_in(region);
    const MachineIndex machine = all[(rotation_ + seated[region]) % all.size()];
    if (seated[region]++ < all.size()) by_region_[region].push_back(machine);
    machines_.push_back(machine);
    return machine;
  };
  for (Seat seat = 0; seat < plan.founders(); ++seat) {
    founders_.push_back(take_next(plan.draw_member(seat).region));
  }
  if (takes_newcomers(plan)) {
    for (size_t region = 0; region < by_region_.size(); ++region) {
      if (by_region_[region].empty()) take_next(region);
    }
  }
  std::ranges::sort(machines_);
  machines_.erase(std::unique(machines_.begin(), machines_.end()), machines_.end());
}

MachineIndex Placement::machine_of(Seat seat, size_t region) const {
  if (seat < founders_.size()) return founders_[seat];
  const std::vector<MachineIndex>& near = by_region_[region];
  return near[seat % near.size()];
}

MachineIndex Placement::rendezvous_machine(size_t server) const {
  const size_t spacing = server * machines_.size() / scenario::kRendezvousServers;
  return machines_[(rotation_ + spacing) % machines_.size()];
}

}  // namespace lanternhall::swarm
