#pragma once

#include <span>
#include <vector>

#include "core/boundary/context.h"
#include "core/link/directory.h"
#include "core/membership/roster.h"

namespace lanternhall {

// Tells the application when other members stop or restart their microphones and cameras, step
// away, or fall silent. That needs no agreement, so it is not in the log.
class DeviceBoard {
 public:
  struct Entry {
    MemberId member = kNobody;
    Devices devices;
    Availability availability;
    friend bool operator==(const Entry&, const Entry&) = default;
  };

  void review(const link::Directory& directory, const Roster& roster,
              std::span<const MemberId> silent, Driver& driver);
  // That member's entry, as it was last reported to the application.
  Entry of(MemberId member) const;

 private:
  std::vector<Entry> unusual_;  // only members with a device off, or who are away or silent
  IdIndex index_;
};

}  // namespace lanternhall
