#pragma once

#include "core/log/replication/replication.h"

namespace lanternhall::control {

// Keeps the host from storing the closing of a vote ahead of ballots that were cast before it. Such
// a ballot may be waiting behind its voter's chat, or for its voter to find a new host. So the host
// asks every member, and each answers whether it has a ballot on its way.
class LastCall {
 public:
  explicit LastCall(Replica& replica) : replica_(replica) {}

  // Must be called again and again while a closing waits. Returns true once it may be stored. It
  // does not wait for the `kicked`, whose kicks may be waiting behind it.
  bool is_over(Replication& replication, std::span<const MemberId> kicked);

 private:
  Replica& replica_;
  std::pair<Term, Position> call_;  // the host's term, and where the vote was opened
  Time began_at_ = kLongAgo;
  Time polled_at_ = kLongAgo;
};

}  // namespace lanternhall::control
