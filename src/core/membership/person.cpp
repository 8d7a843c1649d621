#include "core/membership/person.h"

#include <algorithm>

namespace lanternhall::control {

const Device* Person::banned() const {
  const Device* first = nullptr;
  for (const Device* device : devices) {
    if (device->presence == Presence::kKicked && (!first || device->member.id < first->member.id))
      first = device;
  }
  return first;
}

std::vector<const Device*> Person::promoted_besides(const Device* device) const {
  std::vector<const Device*> promoted;
  for (const Device* other : devices) {
    if (other != device && other->member.appointed() && other->presence != Presence::kKicked)
      promoted.push_back(other);
  }
  return promoted;
}

bool Person::has_lost_role() const {
  return std::ranges::any_of(devices, [](const Device* device) {
    return device->demoted_ms != 0 || device->was_kicked_as_moderator;
  });
}

uint64_t Person::role_ended_ms() const {
  uint64_t last = 0;
  for (const Device* device : devices)
    last = std::max({last, device->demoted_ms, device->kicked_ms});
  return last;
}

}  // namespace lanternhall::control
