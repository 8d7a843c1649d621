#include "core/gateway/protocol.h"

#include <cctype>

namespace lanternhall::gateway {
namespace {

// 2001:20::/32 is within the range that RFC 7343 sets aside for hashes that are used as addresses.
constexpr std::array<uint8_t, 4> kPrefix{0x20, 0x01, 0x00, 0x20};
constexpr uint16_t kPort = 1;

}  // namespace

Address address_of_page(const CipherSuite& suite, const Secret& token) {
  return made_up_address(suite.derive(token, "lanternhall 1 page address"));
}

Address made_up_address(const Secret& hash) {
  Address address{.port = kPort};
  Writer out(address.ip);
  out.fixed(kPrefix);
  out.raw(ByteView(hash).first(out.room()));
  return address;
}

bool is_page(const Address& address) {
  return std::equal(kPrefix.begin(), kPrefix.end(), address.ip.begin());
}

std::optional<std::string_view> host_in(std::string_view url) {
  const auto has_only = [](std::string_view text, std::string_view letters) {
    return !text.empty() && text.find_first_not_of(letters) == text.npos;
  };
  const bool is_web = url.starts_with("http://") || url.starts_with("https://");
  if (!is_web || url.size() > kMaxUrlBytes) return std::nullopt;
  std::string_view host = url.substr(url.find('/') + 2);
  const size_t colon = host.rfind(':');
  if (colon != host.npos && has_only(host.substr(colon + 1), "0123456789"))
    host = host.substr(0, colon);
  if (has_only(host, "abcdefghijklmnopqrstuvwxyz0123456789-._")) return host;
  if (!host.starts_with('[') || !host.ends_with(']')) return std::nullopt;
  host = host.substr(1, host.size() - 2);
  return has_only(host, "abcdef0123456789:.") ? std::optional(host) : std::nullopt;
}

bool may_serve_page_of(std::string_view page_host, std::string_view server_host) {
  const auto is_here = [](std::string_view host) {
    return host == "localhost" || host == "127.0.0.1" || host == "::1";
  };
  if (is_here(page_host) && is_here(server_host)) return true;
  if (page_host.empty() || page_host.size() > server_host.size()) return false;
  const size_t start = server_host.size() - page_host.size();
  // A browser would read the tail of an IPv4 address as another address.
  const bool is_name = page_host.find_first_not_of("0123456789.") != std::string_view::npos;
  const auto lower = [](char letter) { return std::tolower(static_cast<uint8_t>(letter)); };
  return (start == 0 || (is_name && server_host[start - 1] == '.')) &&
         std::ranges::equal(server_host.substr(start), page_host, {}, lower, lower);
}

Bytes encode(const Message& message) {
  std::array<uint8_t, kMaxMessageBytes> storage;
  Writer out(storage);
  Encoder{out}(message);
  return {out.written().begin(), out.written().end()};
}

std::optional<Message> decode(ByteView bytes) {
  Reader in(bytes);
  const auto message = read_as<Message>(in);
  return in.ok() && bytes.size() <= kMaxMessageBytes ? std::optional(message) : std::nullopt;
}

}  // namespace lanternhall::gateway
