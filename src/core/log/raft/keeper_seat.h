#pragma once

#include "core/log/raft/replica.h"

namespace lanternhall::control {

// The host's side of the keeper's seat, for one term. It sends the keeper each entry, with what
// that changes in the access list.
class KeeperSeat {
 public:
  // The keeper has elected this peer for that purpose, and the term has no entry yet.
  KeeperSeat(Replica& replica, keeper::Purpose purpose, std::vector<keeper::Entry> older);

  void poll();
  const keeper::Client& client() const { return client_; }

 private:
  keeper::Entry next_entry();
  void open_history();

  Replica& replica_;
  keeper::Client& client_;
  Ledger ledger_;  // as far as the keeper has been sent the log
  bool must_open_;
  std::vector<keeper::Entry> older_;  // see KeepersVote
  Snapshot offered_;
};

}  // namespace lanternhall::control
