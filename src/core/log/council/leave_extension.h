#pragma once

#include <tuple>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Decides whether a leaving voter waits beyond the usual time for a leave. It does so only while
// the remaining members depend on its seat, and it can see progress in handing that seat on.
class LeaveExtension {
 public:
  explicit LeaveExtension(const Replica& replica) : replica_(replica) {}

  void poll();
  // When the wait ends, unless there is more progress.
  Time until() const;

 private:
  // The term, and how far the newest council has come: made, stored here, and committed.
  using Stage = std::tuple<Term, Position, bool, bool>;

  Time heard_until() const;

  const Replica& replica_;
  Stage stage_;
  Time staged_at_ = kLongAgo;
  Position durable_ = 0;
  Time disk_moved_at_ = kLongAgo;  // when the disk last finished a write, or had none to do
};

}  // namespace lanternhall::control
