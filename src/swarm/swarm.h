#pragma once

#include <atomic>
#include <optional>

#include "check/report/report.h"
#include "scenario/scenario.h"
#include "swarm/fleet/placement.h"

namespace lanternhall::swarm {

// The report's label for what was done to whole machines, from outside the scenario.
inline constexpr std::string_view kOutsideLabel = "outside";

// All machines of a run are given the same, but for `index` and `state_dir`.
struct Options {
  double scale = 1;  // already applied to the scenario
  std::string release;
  unsigned threads = 1;
  std::vector<Address> machines;   // empty: this one alone, over loopback
  bool dedicated_servers = false;  // the last machines each run a server, and play no peers
  MachineIndex index = 0;
  Shard shard;
  std::optional<std::chrono::system_clock::time_point> start;  // nothing: as soon as it is ready
  std::filesystem::path state_dir;
};

// Plays this machine's share of the scenario in real time. Throws std::runtime_error if it cannot,
// or once `interrupted` is set.
check::Run run_swarm(scenario::Scenario scenario, const Options& options,
                     std::atomic<bool>& interrupted);

// A line for each machine: its index, address, regions, the peers that it starts with, and the
// Mbit/s of media that they take.
std::string describe_machines(const scenario::Scenario& scenario, const Options& options);

}  // namespace lanternhall::swarm
