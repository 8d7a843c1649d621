#pragma once

#include <vector>

#include "core/log/replication/replication.h"

namespace lanternhall::control {

// Keeps the queue of raised hands fair after a time without a host. Hands that have waited reach
// the new host in any order. So it collects them for a moment, and logs them in the order in which
// they went up.
class LateHands {
 public:
  LateHands(const Replica& replica, Replication& replication)
      : replica_(replica), replication_(replication) {}

  // Takes a raised hand that is next among its author's requests. Returns false if it need not be
  // held, and can go into the log at once.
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
