#pragma once

#include <atomic>
#include <filesystem>

#include "runtime/net/addresses.h"
#include "runtime/os/workers.h"
#include "swarm/fleet/fleet_clock.h"
#include "swarm/fleet/machine_list.h"

namespace lanternhall::swarm {

// What all threads of one machine share.
struct Machine {
  std::vector<Address> addresses;  // of all machines. Thread n of each listens n ports higher
  MachineIndex players = 0;        // so many of those, from the first, play peers
  unsigned threads = 1;            // on each of which
  std::vector<Address> servers;
  std::vector<Address> fronts;  // by which its cell reaches each
  std::vector<MachineIndex> cell;
  size_t cell_number = 0;
  MachineIndex index = 0;
  uint64_t fingerprint = 0;
  uint64_t process = 0;
  bool began_late = false;  // after the first join, as after a crash
  std::filesystem::path state_folder;
  FleetClock clock;
  Workers* disk_workers = nullptr;
  std::atomic<bool>& interrupted;

  bool plays_peers() const { return index < players; }
  // The last machine runs the first server.
  MachineIndex host_of_server(size_t server) const {
    return addresses.size() - 1 - server % addresses.size();
  }
};

// A listed address may be a public one that no interface has.
inline Address listening_address(const Address& listed) {
  if (is_v4(listed) && is_loopback(listed)) return listed;
  return is_v4(listed) ? Address::v4(0, listed.port) : Address{.port = listed.port};
}

}  // namespace lanternhall::swarm
