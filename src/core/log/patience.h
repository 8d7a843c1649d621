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
  // The network is so poor that what members measure of their links means little.
  bool troubled() const;

  // A voter takes the host's figure, and starts from it if it becomes the host. It notes the gaps
  // between heartbeats too, so that it would not have to learn them anew.
  void on_heartbeat(Duration hosts_value, Time now);
  void begin_leading(Time now, bool planned);
  void begin_following() { last_contact_ = kLongAgo; }
  void on_renewal(Time now);
  void on_deposed(Time now);
  // Once, the silence for which this peer was deposed. 0 if no patience would have covered it.
  Duration take_stall(Time now);
  // The last host turned out to be alive, after a silence this long.
  void on_false_alarm(Duration silence, Time now);

 private:
  struct Gap {
    Time ended = kLongAgo;
    Duration length{};
  };

  void note_gap(Time now);
  void learn(Duration needed, Time now);
  Duration remembered(Time now) const;
  Duration for_recurring_gaps(Time now) const;

  std::array<Gap, 16> gaps_{};
  size_t next_gap_ = 0;
  Gap stall_;
  Time last_contact_ = kLongAgo;
  Time learned_at_ = kLongAgo;
  Duration learned_ = kLeastPatience;
  Duration value_ = kLeastPatience;
};

}  // namespace lanternhall::control
