#include "swarm/call/facilities.h"

#include <algorithm>
#include <system_error>

namespace lanternhall::swarm {

std::unique_ptr<UdpSocket> Facilities::open_public_socket(uint32_t modelled_ip,
                                                          const UdpSocket::Handler& handler) {
  const Address own = address_of(machine.index, 0);
  if (is_loopback(own) && is_v4(own)) {
    // Servers ration what one address may ask, and loopback has an address for everyone.
    constexpr uint32_t kNet = 127U << 24 | 128U << 16;
    constexpr uint32_t kHosts = 1U << 22;
    return std::make_unique<UdpSocket>(buffers, Address::v4(kNet | modelled_ip % kHosts, 0),
                                       handler);
  }
  while (true) {
    const uint32_t port = machine.next_port++;
    if (port > UINT16_MAX) throw std::runtime_error("no port is left above this machine's own");
    try {
      return std::make_unique<UdpSocket>(
          buffers, listening_address(address_of(machine.index, port)), handler);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
    }
  }
}

Address Facilities::address_of(const UdpSocket& own) const {
  return is_wildcard(own.address()) ? address_of(machine.index, own.address().port) : own.address();
}

Address Facilities::address_of(MachineIndex other) const {
  if (other == machine.index) return address_of(other, socket->address().port);
  return address_of(other, machine.addresses[other].port + thread);
}

Address Facilities::address_of(MachineIndex other, uint16_t port) const {
  return {machine.addresses[other].ip, port};
}

Bundler& Facilities::bundler_for(MachineIndex other) {
  if (const auto found = bundlers.find(other); found != bundlers.end()) return found->second;
  const Address to = address_of(other);
  const auto send = [this, to](ByteView bundle) {
    socket->send(to, bundle);
    ++sent.packets;
    sent.bytes += bundle.size() + scenario::kIpAndUdpHeaderBytes;
  };
  return bundlers.try_emplace(other, largest_datagram_toward(to), send).first->second;
}

bool Facilities::hears_most_neighbours() const {
  const auto suspected = std::ranges::count_if(
      neighbours, [](const auto& entry) { return entry.second.is_suspected(); });
  return 2 * static_cast<size_t>(suspected) <= neighbours.size();
}

}  // namespace lanternhall::swarm
