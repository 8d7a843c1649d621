#pragma once

#include <map>

#include "core/base/rate_limit.h"
#include "core/log/replication/replication.h"

namespace lanternhall::control {

// The leader's record of the lobby. It logs each visitor who arrives or gives up. A visitor that
// stops knocking may have closed its tab or may only be offline. So it is marked as silent, and
// keeps its place for as long as a silent member would.
class WaitingList {
 public:
  WaitingList(Replica& replica, Replication& replication)
      : replica_(replica), replication_(replication) {}

  void on_visit(const RunId& run, const Visit& visit);
  // Call every second or so.
  void review_silence();

 private:
  bool is_being_logged(MemberId member) const;
  void withdraw_vain_admissions();

  Replica& replica_;
  Replication& replication_;
  std::map<MemberId, Time> in_vain_since_;
  std::map<MemberId, Time> heard_at_;  // for the visitors in the ledger's lobby
  RateLimit arrivals_;
};

}  // namespace lanternhall::control
