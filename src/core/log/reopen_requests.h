#pragma once

#include "core/log/election/keeper_election.h"
#include "core/log/role.h"

namespace lanternhall::control {

// The application's `reopen` requests. One is handed to the election, and is acknowledged once this
// peer hosts, or refused once the election has given up.
class ReopenRequests {
 public:
  ReopenRequests(Replica& replica, Role& role, KeeperElection& keeper_election)
      : replica_(replica), role_(role), keeper_election_(keeper_election) {}

  void submit(const Request& request);
  void poll();
  // Answers every request, since this peer has stopped.
  void close(const Reason& why);
  // Notes that every event which has been applied so far precedes the history that this peer may
  // begin.
  void mark_end_of_history() { index_before_history_ = replica_.ledger().last_index(); }

 private:
  Replica& replica_;
  Role& role_;
  KeeperElection& keeper_election_;
  std::vector<RequestId> waiting_;
  uint64_t index_before_history_ = 0;
};

}  // namespace lanternhall::control
