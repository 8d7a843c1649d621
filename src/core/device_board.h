#pragma once

#include <vector>

#include "core/boundary/context.h"
#include "core/link/directory.h"
#include "core/log/roster.h"

namespace lanternhall {

// Tells the application when other members stop or restart their microphones and cameras. That
// needs no agreement, so it travels on their cards and not in the log.
class DeviceBoard {
 public:
  void review(const link::Directory& directory, const Roster& roster, Driver& driver);
  // As last told.
  Devices of(MemberId member) const;

 private:
  struct Entry {
    MemberId member = kNobody;
    Devices devices;
  };

  std::vector<Entry> stopped_;  // only those who have one off
};

}  // namespace lanternhall
