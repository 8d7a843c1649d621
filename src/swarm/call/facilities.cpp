#include "swarm/call/facilities.h"

#include <algorithm>

namespace lanternhall::swarm {

Address Facilities::address_of(MachineIndex other, uint16_t its_thread) const {
  Address address = machine.addresses[other];
  if (is_known(address)) {
    address.port += its_thread;
  } else if (socket) {
    address = socket->address();
  }
  return address;
}

// One machine of the cell gathers what all send to a server, in the bundles that it gets anyway.
// Where a machine is a cell by itself, one of its threads does. Otherwise a server's machine would
// get a packet for nearly every datagram.
Bundler& Facilities::bundler_toward(size_t server) {
  if (machine.cell.size() == 1 && machine.addresses.size() > 1) {
    const auto gatherer = static_cast<uint16_t>(server % machine.threads);
    return gatherer == thread ? trunks[server] : bundler_for(machine.index, gatherer);
  }
  const MachineIndex gatherer =
      machine.cell[(thread * trunks.size() + server) % machine.cell.size()];
  const auto found = neighbours.find(gatherer);
  const bool is_there =
      found != neighbours.end() && found->second.is_present() && !found->second.is_suspected();
  return is_there ? bundler_for(gatherer) : trunks[server];
}

Bundler& Facilities::bundler_for(MachineIndex other, uint16_t its_thread) {
  const std::pair key(other, its_thread);
  if (const auto found = bundlers.find(key); found != bundlers.end()) return found->second;
  const Address to = address_of(other, its_thread);
  const auto send = [this, to](ByteView bundle) {
    socket->send(to, bundle);
    ++sent.packets;
    sent.bytes += bundle.size() + scenario::kIpAndUdpHeaderBytes;
  };
  return bundlers.try_emplace(key, largest_datagram_toward(to), send).first->second;
}

bool Facilities::hears_most_neighbours() const {
  const auto suspected = std::ranges::count_if(
      neighbours, [](const auto& entry) { return entry.second.is_suspected(); });
  return 2 * static_cast<size_t>(suspected) <= neighbours.size();
}

}  // namespace lanternhall::swarm
