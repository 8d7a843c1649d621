#include "swarm/servers/addressing.h"

#include <unistd.h>

namespace lanternhall::swarm {
namespace {

// Of a server that has a machine to itself. Each carries about 80,000 datagrams a second.
constexpr size_t kDedicatedFronts = 4;

// On an address of this process's own, so that nobody takes a port while its server is down.
std::vector<Address> free_addresses(size_t count) {
  const Address own = Address::v4(127U << 24 | 64U << 16 | getpid(), 0);
  EventLoop loop;
  UdpBuffers buffers(loop);
  std::deque<UdpSocket> holders;
  std::vector<Address> found;
  while (found.size() < count)
    found.push_back(holders.emplace_back(buffers, own, nullptr).address());
  return found;
}

}  // namespace

std::deque<Front> place_servers(Machine& machine, size_t servers, unsigned threads) {
  std::deque<Front> fronts;
  if (!is_known(machine.addresses.front())) {
    machine.servers = free_addresses(2 * servers);
    for (size_t server = 0; server < servers; ++server)
      machine.fronts.push_back(machine.servers[servers + server]);
    machine.servers.resize(servers);
    for (size_t server = 0; server < servers; ++server)
      fronts.emplace_back(machine, server, 0, machine.fronts[server]);
    return fronts;
  }
  const size_t each = machine.players < machine.addresses.size() ? kDedicatedFronts : 1;
  for (size_t server = 0; server < servers; ++server) {
    const MachineIndex host = machine.host_of_server(server);
    const auto address = [&, listed = machine.addresses[host]](size_t row) {
      const size_t port = listed.port + threads + row * servers + server;
      if (port > UINT16_MAX) throw std::runtime_error("the servers need ports above the threads'");
      return Address{listed.ip, static_cast<uint16_t>(port)};
    };
    machine.servers.push_back(address(0));
    machine.fronts.push_back(address(1 + machine.cell_number % each));
    for (size_t front = 0; host == machine.index && front < each; ++front)
      fronts.emplace_back(machine, server, front, address(1 + front));
  }
  return fronts;
}

}  // namespace lanternhall::swarm
