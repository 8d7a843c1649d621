#include "runtime/net/addresses.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <memory>
#include <span>

#include "runtime/os/descriptor.h"
#include "runtime/os/or_throw.h"

namespace lanternhall {
namespace {

constexpr size_t kV4Offset = 12;
// Set aside for documentation, so that only a default route leads there. Nothing is sent to them.
constexpr Address kFarV4 = Address::v4(0xcb0071fe, 9);
constexpr Address kFarV6{{0x20, 0x01, 0x0d, 0xb8, 0xff, 0xff, 0xff, 0xff}, 9};

bool is_link_local(const Address& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
}

// How likely another machine is to reach this one at an address, best first.
enum class Use : uint8_t { kDefaultRoute, kOtherNetwork, kTunnel, kOwnNetwork };

Use use_of(const ifaddrs& entry, std::span<const Address> sources) {
  const Address address = from_socket_address(*entry.ifa_addr);
  if (std::ranges::count(sources, address.ip, &Address::ip) > 0) return Use::kDefaultRoute;
  if ((entry.ifa_flags & IFF_POINTOPOINT) != 0 || entry.ifa_netmask == nullptr) return Use::kTunnel;
  // A machine is the first of the networks that it makes for its containers and virtual machines.
  const Address mask = from_socket_address(*entry.ifa_netmask);
  Address host;
  for (size_t at = 0; at < host.ip.size(); ++at) host.ip[at] = address.ip[at] & ~mask.ip[at];
  const bool is_first =
      host.ip.back() == 1 && std::ranges::count(host.ip, 0) + 1 == std::ssize(host.ip);
  return is_first ? Use::kOwnNetwork : Use::kOtherNetwork;
}

}  // namespace

HostPort parse_host_port(std::string_view text) { return or_throw(read_host_port(text)); }

std::vector<HostPort> parse_host_ports(std::string_view list) {
  return or_throw(read_host_ports(list));
}

std::vector<Address> resolve(const HostPort& where) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(where.host.c_str(), nullptr, &hints, &first); error != 0) {
    throw std::runtime_error(
        fmt::format("cannot resolve '{}': {}", where.host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    const Address address{from_socket_address(*entry->ai_addr).ip, where.port};
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

Address parse_address(std::string_view text) {
  const std::vector<Address> addresses = resolve(parse_host_port(text));
  const auto v4 = std::ranges::find_if(addresses, is_v4);
  return v4 == addresses.end() ? addresses.front() : *v4;
}

std::string to_string(const Address& address) {
  return to_string(HostPort{ip_to_string(address), address.port});
}

std::string ip_to_string(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (is_v4(address)) return inet_ntop(AF_INET, &address.ip[kV4Offset], text.data(), text.size());
  return inet_ntop(AF_INET6, address.ip.data(), text.data(), text.size());
}

bool is_v4(const Address& address) {
  static constexpr Address kPrefix = Address::v4(0, 0);
  return std::memcmp(address.ip.data(), kPrefix.ip.data(), kV4Offset) == 0;
}

bool is_wildcard(const Address& address) {
  return address.ip == Address{}.ip || address.ip == Address::v4(0, 0).ip;
}

bool is_loopback(const Address& address) {
  if (is_v4(address)) return address.ip[kV4Offset] == IN_LOOPBACKNET;
  return std::memcmp(address.ip.data(), &in6addr_loopback, address.ip.size()) == 0;
}

Address source_toward(const Address& address) {
  const int family = is_v4(address) ? AF_INET : AF_INET6;
  const Descriptor fd(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress name{};
  socklen_t size = sizeof name;
  const bool found = connect(fd.get(), &name.any, to_socket_address(address, family, name)) == 0 &&
                     getsockname(fd.get(), &name.any, &size) == 0;
  return found ? Address{from_socket_address(name.any).ip, address.port} : Address{};
}

size_t largest_datagram_toward(const Address& address) {
  const bool v4 = is_v4(address);
  const int family = v4 ? AF_INET : AF_INET6;
  const Descriptor probe(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress name{};
  int mtu = 1280;  // which every IPv6 path carries
  socklen_t length = sizeof mtu;
  if (connect(probe.get(), &name.any, to_socket_address(address, family, name)) == 0)
    getsockopt(probe.get(), v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_MTU : IPV6_MTU, &mtu, &length);
  constexpr int kMostHeaderBytes = 48;
  return std::min(mtu - (v4 ? 28 : kMostHeaderBytes), UINT16_MAX - kMostHeaderBytes);
}

std::array<Address, 2> default_sources() { return {source_toward(kFarV4), source_toward(kFarV6)}; }

bool is_forbidden(int cause) {
  return cause == EAFNOSUPPORT || cause == EPROTONOSUPPORT || cause == EPERM || cause == EACCES;
}

std::vector<Address> local_addresses(const Address& bound) {
  if (!is_wildcard(bound)) return {bound};
  ifaddrs* first = nullptr;
  std::vector<Address> addresses;
  const int result = getifaddrs(&first);
  if (result < 0 && is_forbidden(errno)) {  // it needs netlink
    for (const Address& source : default_sources()) {
      if (is_known(source) && (is_v4(source) || !is_v4(bound)) && !is_link_local(source))
        addresses.push_back({source.ip, bound.port});
    }
    return addresses;
  }
  checked(result, "cannot list this machine's addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  const std::array sources = default_sources();
  std::multimap<Use, Address> ranked;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    if ((entry->ifa_flags & (IFF_RUNNING | IFF_LOOPBACK)) != IFF_RUNNING) continue;
    const int family = entry->ifa_addr->sa_family;
    if (family != AF_INET && (family != AF_INET6 || is_v4(bound))) continue;
    const Address address{from_socket_address(*entry->ifa_addr).ip, bound.port};
    if (!is_link_local(address)) ranked.emplace(use_of(*entry, sources), address);
  }
  for (const auto& each : ranked) addresses.push_back(each.second);
  return addresses;
}

socklen_t to_socket_address(const Address& address, int family, SocketAddress& out) {
  if (family == AF_INET && is_v4(address)) {
    out.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&out.v4.sin_addr, &address.ip[kV4Offset], sizeof out.v4.sin_addr);
    return sizeof out.v4;
  }
  out.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
  std::memcpy(&out.v6.sin6_addr, address.ip.data(), address.ip.size());
  return sizeof out.v6;
}

Address from_socket_address(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    const auto& v4 = reinterpret_cast<const sockaddr_in&>(address);
    return Address::v4(ntohl(v4.sin_addr.s_addr), ntohs(v4.sin_port));
  }
  const auto& v6 = reinterpret_cast<const sockaddr_in6&>(address);
  Address result{.port = ntohs(v6.sin6_port)};
  std::memcpy(result.ip.data(), &v6.sin6_addr, result.ip.size());
  return result;
}

}  // namespace lanternhall
