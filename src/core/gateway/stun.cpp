#include "core/gateway/stun.h"

namespace lanternhall::gateway {
namespace {

constexpr size_t kHeaderBytes = 20;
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

std::optional<BindingRequest> read_binding_request(ByteView datagram) {
  Reader in(datagram);
  if (read16(in) != kBindingRequest || read16(in) + kHeaderBytes != datagram.size()) return {};
  BindingRequest request{.transaction = in.raw(16)};
  if (!std::ranges::equal(request.transaction.first(kStunCookie.size()), kStunCookie)) return {};
  while (in.remaining() > 0) {
    const uint16_t type = read16(in);
    const size_t size = read16(in);
    request.attributes.push_back({type, in.raw(size)});
    in.raw(padded(size) - size);
  }
  return in.ok() ? std::optional(std::move(request)) : std::nullopt;
}

Bytes begin_stun(uint16_t type, ByteView transaction) {
  Bytes message;
  put16(message, type);
  put16(message, 0);
  message.insert(message.end(), transaction.begin(), transaction.end());
  return message;
}

void add_attribute(Bytes& message, uint16_t type, ByteView value) {
  put16(message, type);
  put16(message, value.size());
  message.insert(message.end(), value.begin(), value.end());
  message.resize(padded(message.size()));
  message[2] = (message.size() - kHeaderBytes) >> 8;
  message[3] = message.size() - kHeaderBytes;
}

Bytes binding_success(const BindingRequest& request, const Address& from) {
  Bytes answer = begin_stun(kBindingSuccess, request.transaction);
  add_attribute(answer, kXorMappedAddress, xor_mapped(from, request.transaction));
  return answer;
}

std::optional<Bytes> answer_stun(ByteView datagram, const Address& from) {
  const std::optional<BindingRequest> request = read_binding_request(datagram);
  if (!request) return {};
  Bytes unknown;
  for (const auto& [type, value] : request->attributes) {
    if (type < kFirstOptionalAttribute && std::ranges::count(kKnownAttributes, type) == 0)
      put16(unknown, type);
  }
  if (unknown.empty()) return binding_success(*request, from);
  Bytes answer = begin_stun(kBindingError, request->transaction);
  add_attribute(answer, kErrorCode, Bytes{0, 0, 4, 20});
  add_attribute(answer, kUnknownAttributes, unknown);
  return answer;
}

}  // namespace lanternhall::gateway
