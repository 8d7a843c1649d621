#pragma once

#include <vector>

#include "scenario/plan.h"
#include "swarm/fleet/machine_list.h"

namespace lanternhall::swarm {

using scenario::kNoNode;
using scenario::NodeId;

struct PlacedCall;

// One of several processes that play whole calls and never hear of each other.
struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;
};

// Which of a shard's calls cross machines, where not all do: that share of them, largest first, on
// so many machines at the head of the list. Each other machine keeps its calls whole, which costs
// less than half as much for each peer.
struct Crossing {
  double share = 0;
  MachineIndex machines = 0;
};

// A run of machines that holds all members of its calls, so that none of them talks to a machine
// outside it. Each region has its own machines in each cell, or shares one where there are too few.
// A machine that keeps its calls whole is a cell by itself.
class Cell {
 public:
  // A cell has fewer than twice as many.
  static constexpr MachineIndex kUsualSize = 40;

  static std::vector<Cell> all(const scenario::Scenario& scenario, MachineIndex machines,
                               Shard shard = {}, std::optional<Crossing> crossing = {});
  // The one of those that holds `machine`.
  Cell(const scenario::Scenario& scenario, MachineIndex machines, MachineIndex machine,
       Shard shard = {}, std::optional<Crossing> crossing = {});

  size_t number() const { return number_; }
  bool holds(MachineIndex machine) const { return machine >= first_ && machine < end_; }
  const std::vector<MachineIndex>& machines_in(size_t region) const { return by_region_[region]; }
  // Where a call's second part goes if its regions would leave it on that one machine.
  MachineIndex partner_of(MachineIndex machine) const;
  std::vector<PlacedCall> place_calls() const;

 private:
  Cell() = default;
  static std::vector<Cell> spread(const scenario::Scenario& scenario,
                                  std::span<const scenario::CallPlan> plans, MachineIndex machines,
                                  size_t size);

  std::vector<scenario::CallPlan> plans_;
  bool splits_every_call_ = false;
  size_t number_ = 0;
  MachineIndex first_ = 0;
  MachineIndex end_ = 0;
  std::vector<std::vector<MachineIndex>> by_region_;
};

// Where one call's members run. Each machine works out the same.
class Placement {
 public:
  // A region's machines take members in turn. `turns` carries that on from call to call.
  Placement(const scenario::CallPlan& plan, const Cell& cell, std::vector<size_t>& turns);

  // Sorted. Includes those that only a newcomer would use.
  const std::vector<MachineIndex>& machines() const { return machines_; }
  bool uses(MachineIndex machine) const { return std::ranges::binary_search(machines_, machine); }
  const std::vector<MachineIndex>& founders() const { return founders_; }
  MachineIndex machine_of(NodeId node, size_t region) const;

 private:
  std::vector<MachineIndex> machines_;
  std::vector<MachineIndex> founders_;
  std::vector<std::vector<MachineIndex>> by_region_;
};

struct PlacedCall {
  scenario::CallPlan plan;
  Placement placement;
};

}  // namespace lanternhall::swarm
