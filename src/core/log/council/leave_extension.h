#pragma once

#include <tuple>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Whether a leave waits beyond its time. It does only while those who stay depend on this peer's
// seat, and it sees that seat being handed on.
class LeaveExtension {
 public:
  explicit LeaveExtension(const Replica& replica) : replica_(replica) {}

  void poll();
  // When the wait ends unless something more happens.
  Time until() const;

 private:
  // The term, and how far the newest council has come: made, stored here, and committed.
  using Stage = std::tuple<Term, Position, bool, bool>;

  Time heard_until() const;

  const Replica& replica_;
  Stage stage_;
  Time staged_at_ = kLongAgo;
  Position durable_ = 0;
  Time disk_moved_at_ = kLongAgo;  // it last finished a write, or had none to do
};

}  // namespace lanternhall::control
