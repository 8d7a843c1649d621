#pragma once

#include <vector>

#include "core/base/ids.h"
#include "core/base/shards.h"
#include "core/keeper/server/calendar.h"

namespace lanternhall::keeper {

// The clocks of the latest members to call. A lone server has no others by which to tell a long
// stop from a leap of its date. All shards share this.
class Witnesses {
 public:
  // How far the server's date is ahead.
  struct Tally {
    std::optional<Duration> disputed;  // at the most, by half of the witnesses, if there are any
    Duration overruled{};              // at the least, by a majority of them and the server
  };

  void hear(Time now, MemberId member, Duration date);
  // On the stops that are doubted.
  Tally tally(Time now, const Calendar& calendar);

 private:
  Mutex mutex_;
  std::vector<std::pair<MemberId, Duration>> leads_;  // of their dates over the boot clock
};

}  // namespace lanternhall::keeper
