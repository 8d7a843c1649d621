#pragma once

#include <arpa/inet.h>

#include "core/base/address.h"
#include "core/gateway/ticket.h"

namespace lanternhall::gateway {

// Returns an unknown address if the candidate has an mDNS name instead of an IP address.
inline Address address_of(const Candidate& candidate) {
  Address address = Address::v4(0, candidate.port);
  const bool is_read =
      inet_pton(AF_INET, candidate.host.c_str(), &address.ip[kV4PrefixBytes]) == 1 ||
      inet_pton(AF_INET6, candidate.host.c_str(), address.ip.data()) == 1;
  return is_read ? address : Address{};
}

}  // namespace lanternhall::gateway
