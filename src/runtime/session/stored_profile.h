#pragma once

#include "core/base/wire.h"
#include "runtime/session/invite.h"

namespace lanternhall {

// Whose a state folder is, and of which call.
struct StoredProfile {
  std::string name;
  MemberId member = kNobody;
  Invite invite;
  std::vector<Secret> retired;  // of invites since replaced, oldest first
  bool has_left = false;        // its last run ended in good order

  void replace_secret(const Secret& secret);
  bool is_retired(const Secret& secret) const;
};

Bytes encode(const StoredProfile& profile);
// Throws std::runtime_error if the bytes are not a profile.
StoredProfile decode_profile(ByteView bytes);

}  // namespace lanternhall
