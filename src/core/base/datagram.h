#pragma once

#include <algorithm>

#include "core/base/address.h"
#include "core/base/wire.h"

namespace lanternhall {

inline constexpr uint8_t kWireVersion = 1;

// The first byte of every datagram. Its upper half is the version of everything that follows.
enum class DatagramKind : uint8_t {
  kSealed = kWireVersion << 4,
  kHello,  // a note under the invite, then a sealed datagram
  kRendezvousRequest,
  kRendezvousReply,
  kIntroduction,
};

inline constexpr size_t kV4PrefixBytes = 12;
inline constexpr size_t kMaxAddressBytes = 19;

constexpr bool is_known(const Address& address) { return address.port != 0; }

constexpr bool is_ipv4(const Address& address) {
  return std::equal(address.ip.begin(), address.ip.begin() + kV4PrefixBytes,
                    Address::v4(0, 0).ip.begin());
}

inline void write_address(Writer& out, const Address& address) {
  out.fixed(address.port);
  if (!is_known(address)) return;
  out.flag(is_ipv4(address));
  out.raw(ByteView(address.ip).subspan(is_ipv4(address) ? kV4PrefixBytes : 0));
}

inline Address read_address(Reader& in) {
  Address address = Address::v4(0, in.fixed<uint16_t>());
  if (!is_known(address)) return {};
  const size_t skipped = in.flag() ? kV4PrefixBytes : 0;
  std::ranges::copy(in.raw(address.ip.size() - skipped), address.ip.begin() + skipped);
  return address;
}

}  // namespace lanternhall
