#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Pauses media now and then on a very slow uplink, so that events and the search for a parent can
// get through. Audio is always sent at a minimum rate, so without these pauses it could keep the
// modem's queue full for ever.
class RightOfWay {
 public:
  explicit RightOfWay(Replica& replica) : replica_(replica) {}

  // `asked_at` is since when a request of this peer has gone unanswered, or kNever. If a pause
  // begins, returns the time at which the uplink should have room.
  std::optional<Time> poll(Time asked_at);

 private:
  Replica& replica_;
  Time paused_until_ = kLongAgo;
  Time unfed_since_ = kNever;
};

}  // namespace lanternhall::control
