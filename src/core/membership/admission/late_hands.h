#pragma once

#include <vector>

#include "core/log/replication/replication.h"

namespace lanternhall::control {

// Hands that have waited for a host reach it in any order. So it gathers them for a moment, and
// logs them in the order in which they went up.
class LateHands {
 public:
  LateHands(const Replica& replica, Replication& replication)
      : replica_(replica), replication_(replication) {}

  // For a raised hand whose turn it is. False if it can go into the log at once.
  bool holds(const Entry& hand, Duration age);
  void poll(Alarm& alarm);

 private:
  struct Hand {
    Time raised_at;
    Entry entry;
  };

  const Replica& replica_;
  Replication& replication_;
  std::vector<Hand> hands_;
  Time due_ = kNever;
  Time gathered_at_ = kLongAgo;
};

}  // namespace lanternhall::control
