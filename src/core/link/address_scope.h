#pragma once

#include "core/base/address.h"
#include "core/gateway/protocol.h"

// How far an address is of use.
namespace lanternhall::link {

// Only on its own machine.
constexpr bool is_own_machines(const Address& address) {
  constexpr Address kV6{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};
  return is_ipv4(address) ? address.ip[kV4PrefixBytes] == 127 : address.ip == kV6.ip;
}

// From anywhere: not in the private, shared, link-local or unique local ranges, nor a page's.
inline bool is_public(const Address& address) {
  if (!is_known(address) || is_own_machines(address)) return false;
  if (!is_ipv4(address)) return (address.ip[0] & 0xe0) == 0x20 && !gateway::is_page(address);
  const uint8_t first = address.ip[kV4PrefixBytes];
  const uint8_t second = address.ip[kV4PrefixBytes + 1];
  return first != 10 && (first != 172 || (second & 0xf0) != 16) &&
         (first != 192 || second != 168) && (first != 100 || (second & 0xc0) != 64) &&
         (first != 169 || second != 254);
}

// Behind a NAT, or on its own machine, for anyone who has a public IPv4 address.
inline bool is_private_v4(const Address& address) {
  return is_known(address) && is_ipv4(address) && !is_public(address);
}

}  // namespace lanternhall::link
