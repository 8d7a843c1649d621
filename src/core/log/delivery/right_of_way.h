#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Audio keeps a least pace whatever the uplink carries, and so can keep a thin one's modem full for
// ever. While events or the search for a parent wait behind that, media pauses now and then.
class RightOfWay {
 public:
  explicit RightOfWay(Replica& replica) : replica_(replica) {}

  // `asked_at`: since when a request of this peer has had no answer, or kNever. If a pause begins,
  // gives the time at which there should be room.
  std::optional<Time> poll(Time asked_at);

 private:
  Replica& replica_;
  Time paused_until_ = kLongAgo;
  Time unfed_since_ = kNever;
};

}  // namespace lanternhall::control
