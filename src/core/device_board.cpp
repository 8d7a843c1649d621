#include "core/device_board.h"

#include <algorithm>

namespace lanternhall {

void DeviceBoard::review(const link::Directory& directory, const Roster& roster, Driver& driver) {
  std::erase_if(stopped_, [&](const Entry& old) { return roster.find(old.member) == nullptr; });
  for (const auto& link : directory.links()) {
    const Devices& devices = link->card.details.devices;
    if (link->stage != link::Stage::kCurrent || devices == of(link->id)) continue;
    const Member* member = roster.find(link->id);
    if (member == nullptr) continue;
    std::erase_if(stopped_, [&](const Entry& old) { return old.member == link->id; });
    if (devices != Devices{}) stopped_.push_back({link->id, devices});
    driver.notify(DevicesChanged{member->name, devices});
  }
}

Devices DeviceBoard::of(MemberId member) const {
  const auto found = std::ranges::find(stopped_, member, &Entry::member);
  return found != stopped_.end() ? found->devices : Devices{};
}

}  // namespace lanternhall
