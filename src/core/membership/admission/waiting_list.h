#pragma once

#include <map>

#include "core/base/rate_limit.h"
#include "core/log/replication/replication.h"

namespace lanternhall::control {

// The leader's care of the lobby. It logs who has come, and who has given up. One who stops
// knocking may have closed its tab or only be offline, so it is shown as silent, and keeps its
// place for as long as a member would.
class WaitingList {
 public:
  WaitingList(Replica& replica, Replication& replication)
      : replica_(replica), replication_(replication) {}

  void on_visit(const Seat& run, const Visit& visit);
  // Call every second or so.
  void review_silence();

 private:
  bool is_being_logged(MemberId member) const;

  Replica& replica_;
  Replication& replication_;
  std::map<MemberId, Time> heard_at_;  // of those in the ledger's lobby
  RateLimit arrivals_;
};

}  // namespace lanternhall::control
