#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/result.h"

namespace lanternhall {

// HOST:PORT as a user wrote it. The host is a name, an IPv4 address or an IPv6 address.
struct HostPort {
  std::string host;
  uint16_t port = 0;
  friend bool operator==(const HostPort&, const HostPort&) = default;
};

// IPv6 addresses are written [::1]:5000.
Result<HostPort> read_host_port(std::string_view text);
// With commas between.
Result<std::vector<HostPort>> read_host_ports(std::string_view list);

std::string to_string(const HostPort& where);

}  // namespace lanternhall
