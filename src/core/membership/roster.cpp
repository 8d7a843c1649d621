#include "core/membership/roster.h"

#include <algorithm>

#include "core/membership/names.h"

namespace lanternhall {

const Member* Roster::find(MemberId member) const {
  return index_.find(members_, member, &Member::id);
}

const Member* Roster::find(std::string_view name) const {
  const auto found = std::ranges::find(members_, name, &Member::name);
  return found == members_.end() ? nullptr : &*found;
}

const Member* Roster::find_by_sight(std::string_view name) const {
  if (const Member* exact = find(name)) return exact;
  const auto found = std::ranges::find_if(
      members_, [&](const Member& member) { return control::look_alike(member.name, name); });
  return found == members_.end() ? nullptr : &*found;
}

bool Roster::has_moderator() const { return std::ranges::any_of(members_, &Member::moderator); }

bool Roster::has_people() const { return !std::ranges::all_of(members_, &Member::is_service); }

const Member* Roster::stand_in() const {
  const auto found = std::ranges::find_if(members_, &Member::stand_in);
  return found == members_.end() ? nullptr : &*found;
}

bool Roster::silenced(MemberId member) const { return std::ranges::count(silenced_, member) > 0; }

}  // namespace lanternhall
