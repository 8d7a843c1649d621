#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/base/ids.h"

namespace lanternhall {

// Behind a lobby or a lock, the invite's code only names the members' room at the rendezvous. It
// admits nobody, and users are never shown it. Such a code begins with this mark, because a state
// folder's invite is shown before its log has been read.
inline constexpr std::array<uint8_t, 8> kMembersCodeMark{'m', 'e', 'm', 'b', 'e', 'r', 's', 0};

inline Secret as_members_code(Secret code) {
  std::ranges::copy(kMembersCodeMark, code.begin());
  return code;
}

inline bool is_members_code(const std::optional<Secret>& code) {
  return code && std::equal(kMembersCodeMark.begin(), kMembersCodeMark.end(), code->begin());
}

}  // namespace lanternhall
