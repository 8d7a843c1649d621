#include "core/device_board.h"

#include <algorithm>

namespace lanternhall {

void DeviceBoard::review(const link::Directory& directory, const Roster& roster,
                         std::span<const MemberId> silent, Driver& driver) {
  std::vector<Entry> unusual;
  for (const Member& member : roster.members()) {
    const Entry told = of(member.id);
    Entry now = told;
    if (const link::Link* link = directory.current(member.id)) {
      now.devices = link->card.details.devices;
      now.availability.away = link->profile().away;
    }
    now.availability.silent = std::ranges::count(silent, member.id) > 0;
    if (now.devices != told.devices) driver.notify(DevicesChanged{member.name, now.devices});
    if (now.availability != told.availability)
      driver.notify(PresenceChanged{member.name, now.availability});
    if (now != Entry{member.id}) unusual.push_back(now);
  }
  unusual_ = std::move(unusual);
  index_.rebuild(unusual_, &Entry::member);
}

DeviceBoard::Entry DeviceBoard::of(MemberId member) const {
  const Entry* found = index_.find(unusual_, member, &Entry::member);
  return found != nullptr ? *found : Entry{member};
}

}  // namespace lanternhall
