#pragma once

#include "runtime/net/udp_socket.h"
#include "sim/engine/datagram_pool.h"
#include "swarm/call/bundle.h"
#include "swarm/notes/neighbour.h"
#include "swarm/servers/server_paths.h"

namespace lanternhall::swarm {

struct Traffic {
  uint64_t datagrams = 0;  // of peers
  uint64_t packets = 0;    // in which those were bundled
  uint64_t bytes = 0;
};

// What the calls of one thread share.
struct Facilities {
  explicit Facilities(Machine& own) : machine(own) {}

  // The socket from which the servers hear a member who has that address in the model.
  std::unique_ptr<UdpSocket> open_public_socket(uint32_t modelled_ip,
                                                const UdpSocket::Handler& handler);
  // As other machines see it.
  Address address_of(const UdpSocket& own) const;
  // Where this thread's counterpart listens, or another socket on that machine.
  Address address_of(MachineIndex other) const;
  Address address_of(MachineIndex other, uint16_t port) const;
  Bundler& bundler_for(MachineIndex other);
  bool hears_most_neighbours() const;

  Machine& machine;
  uint16_t thread = 0;
  EventLoop loop;
  UdpBuffers buffers{loop};
  std::unique_ptr<UdpSocket> socket;  // for bundles and notes
  ServerPaths servers{machine, loop};
  std::map<MachineIndex, Neighbour> neighbours;
  std::map<MachineIndex, Bundler> bundlers;
  sim::DatagramPool pool;
  check::Results results;
  check::Histogram overdue_us;   // of datagrams that the real network delayed beyond the model
  Duration longest_disk_wait{};  // for a write, or for a state folder to open
  Traffic sent;
};

}  // namespace lanternhall::swarm
