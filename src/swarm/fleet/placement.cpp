#include "swarm/fleet/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "scenario/network/network.h"

namespace lanternhall::swarm {
namespace {

constexpr uint64_t kMostCalls = 1'000'000;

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

// Calls go to the hands in turn, so that each gets as many of every group. Returns one hand's.
std::vector<scenario::CallPlan> deal_calls(const scenario::Scenario& scenario, size_t hand,
                                           size_t hands) {
  std::vector<scenario::CallId> ids;
  uint64_t turn = 0;
  for (size_t group = 0; group < scenario.groups.size(); ++group) {
    if (scenario.groups[group].count > kMostCalls) {
      throw std::runtime_error(fmt::format("a group holds at most {} calls", kMostCalls));
    }
    for (uint64_t index = 0; index < scenario.groups[group].count; ++index) {
      if (turn++ % hands == hand) ids.push_back({group, index});
    }
  }
  // Groups of large calls usually come last, and threads are filled more evenly with them first.
  std::vector<scenario::CallPlan> plans;
  for (auto id = ids.rbegin(); id != ids.rend(); ++id) plans.emplace_back(scenario, *id);
  return plans;
}

bool takes_newcomers(const scenario::CallPlan& plan) {
  return plan.group().joins_per_min > 0 ||
         std::ranges::any_of(plan.scenario().incidents, [](const scenario::Incident& incident) {
           return incident.action == scenario::Action::kJoin;
         });
}

}  // namespace

Cell::Cell(const scenario::Scenario& scenario, MachineIndex machines, MachineIndex machine,
           Shard shard) {
  const size_t usual = std::max<size_t>(kUsualSize, 2 * scenario.regions.size());
  const size_t cells = std::max<size_t>(1, (machines + usual / 2) / usual);
  size_t number = 0;
  while ((number + 1) * machines / cells <= machine) ++number;
  first_ = number * machines / cells;
  end_ = (number + 1) * machines / cells;
  plans_ = deal_calls(scenario, number * shard.count + shard.index, cells * shard.count);
  // Counted, since the home of one large call can double a small region's share of a cell.
  Regions regions(scenario.regions.size());
  for (const scenario::CallPlan& plan : plans_) {
    for (Seat seat = 0; seat < plan.founders(); ++seat) ++regions[plan.draw_member(seat).region];
  }
  by_region_ = end_ - first_ >= regions.size() ? divide(regions, first_, end_)
                                               : share(regions, first_, end_);
}

std::vector<PlacedCall> Cell::place_calls() const {
  std::vector<PlacedCall> calls;
  std::vector<size_t> turns(by_region_.size());
  for (const scenario::CallPlan& plan : plans_) calls.push_back({plan, {plan, *this, turns}});
  return calls;
}

Placement::Placement(const scenario::CallPlan& plan, const Cell& cell, std::vector<size_t>& turns)
    : rotation_(plan.random(scenario::Purpose::kMachine, kNoSeat).next() >> 1),
      by_region_(plan.scenario().regions.size()) {
  std::vector<size_t> seated(by_region_.size());
  const auto take_next = [&](size_t region) {
    const std::vector<MachineIndex>& all = cell.machines_in(region);
    const MachineIndex machine = all[(turns[region] + seated[region]) % all.size()];
    if (seated[region]++ < all.size()) by_region_[region].push_back(machine);
    machines_.push_back(machine);
    return machine;
  };
  scenario::Households households;
  for (Seat seat = 0; seat < plan.founders(); ++seat) {
    const scenario::MemberPlan member = households.house(seat, plan.draw_member(seat));
    founders_.push_back(member.lives_with == kNoSeat ? take_next(member.region)
                                                     : founders_[member.lives_with]);
  }
  const bool grows = takes_newcomers(plan);
  for (size_t region = 0; region < by_region_.size(); ++region) {
    turns[region] += seated[region];
    if (grows && seated[region] == 0) take_next(region);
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
