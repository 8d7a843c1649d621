#include "core/gateway/stun.h"

namespace lanternhall::gateway {
namespace {

constexpr size_t kHeaderBytes = 20;
constexpr std::array<uint8_t, 4> kMagicCookie{0x21, 0x12, 0xa4, 0x42};
constexpr uint16_t kBindingRequest = 0x0001;
constexpr uint16_t kBindingSuccess = 0x0101;
constexpr uint16_t kBindingError = 0x0111;
constexpr uint16_t kErrorCode = 0x0009;
constexpr uint16_t kUnknownAttributes = 0x000a;
constexpr uint16_t kXorMappedAddress = 0x0020;
constexpr uint16_t kFirstOptionalAttribute = 0x8000;

// Those of RFC 8489 itself, none of which a request to this server needs.
constexpr std::array<uint16_t, 11> kKnownAttributes{0x01, 0x06, 0x08, 0x09, 0x0a, 0x14,
                                                    0x15, 0x1c, 0x1d, 0x1e, 0x20};

uint16_t read16(Reader& in) {
  const auto bytes = in.fixed<std::array<uint8_t, 2>>();
  return bytes[0] << 8 | bytes[1];
}

void put16(Bytes& out, size_t value) {
  out.push_back(value >> 8);
  out.push_back(value);
}

constexpr size_t padded(size_t bytes) { return (bytes + 3) / 4 * 4; }

void put_attribute(Bytes& out, uint16_t type, const Bytes& value) {
  put16(out, type);
  put16(out, value.size());
  out.insert(out.end(), value.begin(), value.end());
  out.resize(padded(out.size()));
}

// `mask` is the request's cookie and transaction id.
Bytes xor_mapped(const Address& address, ByteView mask) {
  Bytes value;
  put16(value, is_ipv4(address) ? 1 : 2);
  put16(value, address.port ^ (mask[0] << 8 | mask[1]));
  const ByteView ip = ByteView(address.ip).subspan(is_ipv4(address) ? kV4PrefixBytes : 0);
  for (size_t i = 0; i < ip.size(); ++i) value.push_back(ip[i] ^ mask[i]);
  return value;
}

}  // namespace

std::optional<Bytes> answer_stun(ByteView datagram, const Address& from) {
  Reader in(datagram);
  if (read16(in) != kBindingRequest || read16(in) + kHeaderBytes != datagram.size()) return {};
  const ByteView transaction = in.raw(16);
  if (!std::ranges::equal(transaction.first(kMagicCookie.size()), kMagicCookie)) return {};
  Bytes unknown;
  while (in.remaining() > 0) {
    const uint16_t type = read16(in);
    if (type < kFirstOptionalAttribute && std::ranges::count(kKnownAttributes, type) == 0)
      put16(unknown, type);
    in.raw(padded(read16(in)));
  }
  if (!in.ok()) return {};

  Bytes attributes;
  if (unknown.empty()) {
    put_attribute(attributes, kXorMappedAddress, xor_mapped(from, transaction));
  } else {
    put_attribute(attributes, kErrorCode, {0, 0, 4, 20});
    put_attribute(attributes, kUnknownAttributes, unknown);
  }
  Bytes answer;
  put16(answer, unknown.empty() ? kBindingSuccess : kBindingError);
  put16(answer, attributes.size());
  answer.insert(answer.end(), transaction.begin(), transaction.end());
  answer.insert(answer.end(), attributes.begin(), attributes.end());
  return answer;
}

}  // namespace lanternhall::gateway
