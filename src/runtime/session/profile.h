#pragma once

#include "core/base/wire.h"
#include "runtime/session/invite.h"

namespace lanternhall {

// Whose a state folder is, and of which call.
struct Profile {
  std::string name;
  MemberId member = kNobody;
  Invite invite;
  std::vector<Secret> retired;  // of invites since replaced, oldest first

  void replace_secret(const Secret& secret);
  bool is_retired(const Secret& secret) const;
};

Bytes encode(const Profile& profile);
// Throws std::runtime_error if the bytes are not a profile.
Profile decode_profile(ByteView bytes);

}  // namespace lanternhall
