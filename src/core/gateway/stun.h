#pragma once

#include <optional>

#include "core/base/address.h"
#include "core/base/wire.h"

// STUN's Binding messages (RFC 8489).
namespace lanternhall::gateway {

inline constexpr std::array<uint8_t, 4> kStunCookie{0x21, 0x12, 0xa4, 0x42};
inline constexpr uint16_t kBindingRequest = 0x0001;
inline constexpr uint16_t kBindingSuccess = 0x0101;

struct BindingRequest {
  struct Attribute {
    uint16_t type = 0;
    ByteView value;
  };

  ByteView transaction;  // the cookie and the transaction id
  std::vector<Attribute> attributes;
};

// Gives views into the datagram.
std::optional<BindingRequest> read_binding_request(ByteView datagram);

// The message is complete and valid after each of these calls.
Bytes begin_stun(uint16_t type, ByteView transaction);
void add_attribute(Bytes& message, uint16_t type, ByteView value);
Bytes binding_success(const BindingRequest& request, const Address& from);

// A browser learns its public address only by STUN. This gives the answer to a Binding request
// (section 12), and nothing for any other datagram.
std::optional<Bytes> answer_stun(ByteView datagram, const Address& from);

}  // namespace lanternhall::gateway
