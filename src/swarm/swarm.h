#pragma once

#include <atomic>
#include <optional>

#include "check/report/report.h"
#include "scenario/scenario.h"
#include "swarm/fleet/placement.h"

namespace lanternhall::swarm {

// The report's label for what was done to whole machines, from outside the scenario.
inline constexpr std::string_view kOutsideLabel = "outside";

// All machines of a run are given the same, but for `index` and the paths.
struct Options {
  double scale = 1;  // already applied to the scenario
  std::string release;
  unsigned threads = 1;
  std::vector<Address> machines;   // empty: this one alone, over loopback
  bool dedicated_servers = false;  // the last machines each run a server, and play no peers
  MachineIndex index = 0;
  Shard shard;
  std::optional<Crossing> crossing;  // nothing: any call may cross machines
  std::optional<std::chrono::system_clock::time_point> start;  // nothing: as soon as it is ready
  std::filesystem::path state_dir;
  std::filesystem::path calls_file;  // see write_calls_file(). Empty: none
};

// The options of a machine whose list is cut into that many equal runs. Each run is a shard, with
// servers of its own. Throws std::runtime_error if the list cannot be cut so.
Options in_its_shard(Options options, uint32_t shards);

// Plays this machine's share of the scenario in real time. Throws std::runtime_error if it cannot,
// or once `interrupted` is set.
check::Run run_swarm(scenario::Scenario scenario, const Options& options,
                     std::atomic<bool>& interrupted);

// A line for each machine: its index, address, regions, the peers that it starts with, and the
// Mbit/s of media that they take.
std::string describe_machines(const scenario::Scenario& scenario, Options options, uint32_t shards);

}  // namespace lanternhall::swarm
