#pragma once

#include <optional>

#include "core/flow/stamp.h"

namespace lanternhall::flow {

// A shorter delay than this can be explained by jitter and by the burst of one frame.
inline constexpr Duration kStandingQueue = 36ms;

// Follows the one-way delay of a path from its sender's stamps. The two clocks differ by an unknown
// amount, so it knows only how the delay compares with its own past.
class DelayMeter {
 public:
  // Returns how much longer than usual this datagram took.
  Duration add(Time now, Stamp sent);
  // The extra delay that every recent datagram had, above the path's minimum. Bursts and jitter
  // leave this at zero, because some datagram always finds the queue empty.
  Duration standing_queue() const { return std::min(period_least_, earlier_least_); }
  // The last datagram's delay above the path's minimum.
  Duration latest() const { return latest_; }
  // How far the path's minimum has been raised because the route seemed to change. A buffer that
  // stays full looks the same, and in both cases the datagrams are that much older.
  Duration rise() const { return rise_; }
  void limit_rise(Duration most) { rise_ = std::min(rise_, most); }

 private:
  void end_period(Time now);
  void end_era(Time now);

  std::optional<Stamp> least_transit_;
  Duration latest_{};
  Duration rise_{};
  Duration usual_{};
  Duration period_least_{};
  Duration earlier_least_{};
  Time period_ends_;

  Time era_began_;
  Duration era_lowest_ = Duration::max();
  Duration era_highest_{};
  uint32_t era_periods_ = 0;
};

}  // namespace lanternhall::flow
