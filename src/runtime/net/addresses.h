#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>
#include <vector>

#include "core/base/address.h"
#include "session/host_port.h"

namespace lanternhall {

// These throw std::runtime_error, naming the cause. IPv6 addresses are written [::1]:5000.
HostPort parse_host_port(std::string_view text);
// With commas between.
std::vector<HostPort> parse_host_ports(std::string_view list);
// Every address of the host, best first. May wait for the name service.
std::vector<Address> resolve(const HostPort& where);
// The host's IPv4 address if it has one, since that is where media tools listen by default.
Address parse_address(std::string_view text);

std::string to_string(const Address& address);
std::string ip_to_string(const Address& address);

bool is_v4(const Address& address);
bool is_wildcard(const Address& address);
bool is_loopback(const Address& address);
// The address from which the kernel would send there. Unknown if it has no way. Sends nothing.
Address source_toward(const Address& address);
inline bool has_route(const Address& address) { return is_known(source_toward(address)); }
// The UDP payload that fits the MTU of the route there, as far as the kernel knows it.
size_t largest_datagram_toward(const Address& address);
// Those of the default routes, for IPv4 and IPv6.
std::array<Address, 2> default_sources();
// This errno means that a sandbox allows no such socket.
bool is_forbidden(int cause);
// Where a socket bound to `bound` can be reached from this machine's own networks. A card has room
// for only a few, so the likeliest come first.
std::vector<Address> local_addresses(const Address& bound);

// An address as system calls take it.
union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

// Returns the length in use. An AF_INET6 socket takes IPv4 addresses in their mapped form.
socklen_t to_socket_address(const Address& address, int family, SocketAddress& out);
Address from_socket_address(const sockaddr& address);

}  // namespace lanternhall
