#pragma once

#include "core/link/transport.h"

namespace lanternhall::tree {

// How long a parent may be silent before loss and jitter no longer explain it.
class SilenceGauge {
 public:
  // Call for each of the parent's datagrams, with the pause before it and how many were lost in it.
  // The pause is `own` if the standby was silent too.
  void observe(Duration pause, uint32_t lost, Time now, bool own = false);
  // A parent that was given up has spoken again, after this silence. `weight` is 1 for a swap.
  void on_false_alarm(Duration silence, double weight, Time now);
  Duration limit(const Contact& parent, Time now) const;

 private:
  bool stalls(Time now) const;

  Duration spacing_ = 25ms;  // the mean between datagrams, lost ones included
  // Decaying sums over the pauses that bursts of loss have made.
  double bursts_ = 0;
  double recent_bursts_ = 0;  // decays faster
  double excess_ms_ = 0;
  Time updated_ = kLongAgo;
  double false_alarms_ = 0;
  Duration longest_stall_{};
  Time alarmed_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
