#pragma once

#include <array>

#include "core/base/time.h"

namespace lanternhall::control {

inline constexpr Duration kHeartbeatInterval = 50ms;
inline constexpr Duration kLeastPatience = 300ms;
inline constexpr Duration kMostPatience = 1800ms;

// How long voters should bear a host's silence. The host sets it from the gaps between renewals of
// its lease, since only a silence that a majority shares can depose it.
class Patience {
 public:
  Duration value() const { return value_; }

  // A voter takes the host's figure, and starts from it if it becomes the host.
  void follow(Duration hosts_value);
  void begin_leading(Time now);
  void on_renewal(Time now);

 private:
  struct Gap {
    Time ended = kLongAgo;
    Duration length{};
  };

  Duration estimate(Time now) const;

  std::array<Gap, 16> gaps_{};
  size_t next_gap_ = 0;
  Time last_renewal_ = kLongAgo;
  Time inherited_until_ = kLongAgo;
  Duration inherited_ = kLeastPatience;
  Duration value_ = kLeastPatience;
};

}  // namespace lanternhall::control
