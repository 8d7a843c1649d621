#include "core/gateway/protocol.h"

namespace lanternhall::gateway {
namespace {

// 2001:20::/32 is within the range that RFC 7343 sets aside for hashes that stand in for addresses.
constexpr std::array<uint8_t, 4> kPrefix{0x20, 0x01, 0x00, 0x20};
constexpr uint16_t kPort = 1;

}  // namespace

Address address_of_page(const CipherSuite& suite, const Secret& token) {
  const Secret hash = suite.derive(token, "lanternhall 1 page address");
  Address address{.port = kPort};
  Writer out(address.ip);
  out.fixed(kPrefix);
  out.raw(ByteView(hash).first(out.room()));
  return address;
}

bool is_page(const Address& address) {
  return std::equal(kPrefix.begin(), kPrefix.end(), address.ip.begin());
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
  return in.ok() ? std::optional(message) : std::nullopt;
}

}  // namespace lanternhall::gateway
