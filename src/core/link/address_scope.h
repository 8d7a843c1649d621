#pragma once

#include "core/base/address.h"
#include "core/gateway/protocol.h"

// From where an address can be reached.
namespace lanternhall::link {

// Whether it can be reached only from its own machine.
constexpr bool is_own_machines(const Address& address) {
  constexpr Address kV6{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};
  return is_ipv4(address) ? address.ip[kV4PrefixBytes] == 127 : address.ip == kV6.ip;
}

// Whether it can be reached from anywhere. That excludes the private, shared, link-local and unique
// local ranges, and the made-up addresses of pages.
inline bool is_public(const Address& address) {
  if (!is_known(address) || is_own_machines(address)) return false;
  if (!is_ipv4(address)) return (address.ip[0] & 0xe0) == 0x20 && !gateway::is_page(address);
  const uint8_t first = address.ip[kV4PrefixBytes];
  const uint8_t second = address.ip[kV4PrefixBytes + 1];
  return first != 10 && (first != 172 || (second & 0xf0) != 16) &&
         (first != 192 || second != 168) && (first != 100 || (second & 0xc0) != 64) &&
         (first != 169 || second != 254);
}

// Whether it is an IPv4 address behind a NAT, or on its own machine.
inline bool is_private_v4(const Address& address) {
  return is_known(address) && is_ipv4(address) && !is_public(address);
}

}  // namespace lanternhall::link
