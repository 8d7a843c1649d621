#pragma once

#include <array>

#include "core/base/time.h"

namespace lanternhall::control {

inline constexpr Duration kLeastPatience = 150ms;
inline constexpr Duration kMostPatience = 1800ms;

// How long voters should bear a host's silence. It is short until the call gives reason for more:
// a host that was replaced though it had only stalled, or silences that keep coming. The host sets
// it from the gaps between renewals of its lease, since only a silence that a majority shares can
// depose it.
class Patience {
 public:
  Duration value() const { return value_; }

  // A voter takes the host's figure, and starts from it if it becomes the host.
  void follow(Duration hosts_value);
  void begin_leading(Time now);
  void on_renewal(Time now);
  // The gap that is still open, or a longer one that has only just ended.
  Duration latest_silence(Time now) const;
  // The last host turned out to be alive, after a silence this long.
  void on_false_alarm(Duration silence, Time now);

 private:
  struct Gap {
    Time ended = kLongAgo;
    Duration length{};
  };

  Duration for_false_alarms(Time now) const;
  Duration for_recurring_gaps(Time now) const;

  std::array<Gap, 16> gaps_{};
  size_t next_gap_ = 0;
  Time last_renewal_ = kLongAgo;
  Time learned_at_ = kLongAgo;
  Duration learned_ = kLeastPatience;
  Duration value_ = kLeastPatience;
};

}  // namespace lanternhall::control
