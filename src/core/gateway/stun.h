#pragma once

#include <optional>

#include "core/base/address.h"
#include "core/base/wire.h"

namespace lanternhall::gateway {

// A browser learns its public address only by STUN. This gives the answer to a Binding request
// (RFC 8489, section 12), and nothing for any other datagram.
std::optional<Bytes> answer_stun(ByteView datagram, const Address& from);

}  // namespace lanternhall::gateway
