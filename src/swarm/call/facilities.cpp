#include "swarm/call/facilities.h"

#include <algorithm>
#include <system_error>

namespace lanternhall::swarm {

std::unique_ptr<UdpSocket> Facilities::open_socket(const UdpSocket::Handler& handler) {
  while (true) {
    const uint32_t port = machine.next_port == 0 ? 0 : machine.next_port++;
    if (port > UINT16_MAX) throw std::runtime_error("no port is left above this machine's own");
    try {
      return std::make_unique<UdpSocket>(buffers, listening_address(port), handler);
    } catch (const std::system_error& error) {
      if (port == 0 || error.code() != std::errc::address_in_use) throw;
    }
  }
}

// A listed address may be a public one that no interface has.
Address Facilities::listening_address(uint16_t port) const {
  const Address own = address_of(machine.index, port);
  if (is_loopback(own)) return own;
  return is_v4(own) ? Address::v4(0, port) : Address{.port = port};
}

Address Facilities::address_of(MachineIndex other) const {
  if (other == machine.index) return address_of(other, socket->address().port);
  return address_of(other, machine.addresses[other].port + thread);
}

Address Facilities::address_of(MachineIndex other, uint16_t port) const {
  return {machine.addresses[other].ip, port};
}

bool Facilities::hears_most_neighbours() const {
  const auto suspected = std::ranges::count_if(
      neighbours, [](const auto& entry) { return entry.second.is_suspected(); });
  return 2 * static_cast<size_t>(suspected) <= neighbours.size();
}

}  // namespace lanternhall::swarm
