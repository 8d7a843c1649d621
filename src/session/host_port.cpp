#include "session/host_port.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "session/text.h"

namespace lanternhall {
namespace {

constexpr size_t kMaxHostBytes = 253;

bool is_host_character(unsigned char c) {
  return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_' || c == ':';
}

}  // namespace

Result<HostPort> read_host_port(std::string_view text) {
  text = trimmed(text);
  const auto bad = [text](std::string_view cause) {
    return Failure{fmt::format("'{}' is not an address (ADDR:PORT): {}", printable(text), cause)};
  };
  if (const size_t end = text.find("://"); end != std::string_view::npos) {
    return bad(fmt::format("leave out '{}://'", printable(text.substr(0, end))));
  }
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || text.ends_with(']')) return bad("it has no port");

  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return bad("an IPv6 address goes in brackets, as in [::1]:5000");
  }
  if (host.empty()) return bad("it has no host");
  if (host.size() > kMaxHostBytes || !std::ranges::all_of(host, is_host_character)) {
    return bad("the host is neither a name nor an IP address");
  }

  uint16_t port = 0;
  const char* const last = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data() + colon + 1, last, port);
  if (error != std::errc{} || end != last) return bad("the port must be from 0 to 65535");
  return HostPort{std::string(host), port};
}

Result<std::vector<HostPort>> read_host_ports(std::string_view list) {
  std::vector<HostPort> all;
  while (!list.empty()) {
    const std::string_view item = list.substr(0, list.find(','));
    const Result<HostPort> one = read_host_port(item);
    if (!one) return Failure{one.why()};
    all.push_back(*one);
    list.remove_prefix(std::min(item.size() + 1, list.size()));
  }
  return all;
}

std::string to_string(const HostPort& where) {
  if (where.host.find(':') == std::string::npos)
    return fmt::format("{}:{}", where.host, where.port);
  return fmt::format("[{}]:{}", where.host, where.port);
}

}  // namespace lanternhall
