#pragma once

#include "runtime/net/udp_socket.h"
#include "sim/engine/datagram_pool.h"
#include "swarm/notes/neighbour.h"
#include "swarm/notes/notebook.h"
#include "swarm/servers/server_paths.h"
#include "swarm/servers/trunk.h"

namespace lanternhall::swarm {

struct Traffic {
  uint64_t datagrams = 0;  // of peers
  uint64_t packets = 0;    // in which those were bundled
  uint64_t bytes = 0;
};

// What the calls of one thread share.
struct Facilities {
  explicit Facilities(Machine& own) : machine(own) {}

  // Where this thread's counterpart listens.
  Address address_of(MachineIndex other) const { return address_of(other, thread); }
  Address address_of(MachineIndex other, uint16_t its_thread) const;
  Bundler& bundler_for(MachineIndex other) { return bundler_for(other, thread); }
  Bundler& bundler_for(MachineIndex other, uint16_t its_thread);
  // Where a datagram of this thread begins its way to that server.
  Bundler& bundler_toward(size_t server);
  bool hears_most_neighbours() const;

  Machine& machine;
  uint16_t thread = 0;
  EventLoop loop;
  UdpBuffers buffers{loop};
  std::unique_ptr<UdpSocket> socket;  // for bundles and notes
  ServerPaths servers{machine.servers.size()};
  std::vector<Bundler> trunks;  // to each
  std::map<MachineIndex, Neighbour> neighbours;
  std::map<std::pair<MachineIndex, uint16_t>, Bundler> bundlers;  // by machine and thread
  sim::DatagramPool pool;
  std::optional<Notebook> notebook;
  check::Histogram overdue_us;   // of datagrams that the real network delayed beyond the model
  Duration longest_disk_wait{};  // for a write, or for a state folder to open
  Traffic sent;
};

}  // namespace lanternhall::swarm
