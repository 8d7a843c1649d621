#include "core/log/roster.h"

#include <algorithm>

namespace lanternhall {

const Member* Roster::find(MemberId member) const {
  const auto found = std::ranges::find(members_, member, &Member::id);
  return found == members_.end() ? nullptr : &*found;
}

const Member* Roster::find(std::string_view name) const {
  const auto found = std::ranges::find(members_, name, &Member::name);
  return found == members_.end() ? nullptr : &*found;
}

bool Roster::silenced(MemberId member) const { return std::ranges::count(silenced_, member) > 0; }

}  // namespace lanternhall
