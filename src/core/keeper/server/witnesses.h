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
  struct Tally {
    int agree = 0;
    int disagree = 0;

    bool disputes() const { return disagree > agree; }
    // One member alone is as likely to be wrong as the server.
    bool outvotes() const { return disagree > agree + 1; }
  };

  void hear(Time now, MemberId member, Duration date);
  // On the stops that are doubted.
  Tally tally(Time now, const Calendar& calendar);

 private:
  Mutex mutex_;
  std::vector<std::pair<MemberId, Duration>> leads_;  // of their dates over the boot clock
};

}  // namespace lanternhall::keeper
