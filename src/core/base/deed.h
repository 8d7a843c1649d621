#pragma once

#include "core/base/ids.h"

namespace lanternhall {

// The name under which a backend joins to give an order. Nobody but the owner may take it.
inline constexpr const char* kOwnersName = "(owner)";

// Names a call's owner and its founder. Both are moderators from the start, and every other
// moderator's right leads back to one of them. Calls from before release 0.6 have no deed.
struct Deed {
  PublicKey owner{};
  MemberId founder = kNobody;

  friend bool operator==(const Deed&, const Deed&) = default;
  static void fields(auto& self, auto& codec) { codec(self.owner, self.founder); }
};

// Names a call that has a deed, to its servers and in grants. It is no secret.
using CallId = std::array<uint8_t, 16>;

// A deed's hash, which every invite to its call has.
enum class DeedId : uint64_t { kNone };

}  // namespace lanternhall
