#pragma once

#include <string_view>

#include "core/base/random.h"
#include "core/gateway/stun.h"

// ICE's connectivity checks (RFC 8445, section 7), which are STUN under a password.
namespace lanternhall::webrtc {

struct Check {
  gateway::BindingRequest request;
  std::string_view receiver;  // its ICE user name
  ByteView signed_part;
  ByteView integrity;
};

// Gives views into the datagram. Nothing unless it has a user, a signature and a true fingerprint.
std::optional<Check> read_check(ByteView datagram);
bool is_signed_with(const Check& check, std::string_view password);
Bytes answer_check(const Check& check, const Address& from, std::string_view password);
// As the controlled agent sends it. `users` is the receiver's name, a colon and the sender's.
Bytes make_check(std::string_view users, std::string_view receivers_password, Random& random);

}  // namespace lanternhall::webrtc
