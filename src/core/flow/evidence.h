#pragma once

#include <optional>

#include "core/flow/outflow.h"

namespace lanternhall::flow {

// With this much delay, loss is probably caused by a queue that overflows.
inline constexpr Duration kOverflowDelay = 16ms;
// With this much queue on top of the path's own delay, audio would be late.
inline constexpr Duration kUnbearableQueue = 250ms;
inline constexpr Duration kQueueThatLosesAudio = 400ms;
// Loss this far above what is expected is more than chance.
inline constexpr float kSuspectLoss = 0.12F;

// What feedback reports have said about one bottleneck since the last review.
struct Evidence {
  // The standing queue in this direction only. It is unknown after a stall.
  std::optional<Duration> queue;
  Duration delay{};  // the same, including delay that shows in both directions
  Duration round_trip{};
  double delivered_kbps = 0;
  Outcomes outcomes;
  float return_loss = 0;   // loss on the way back; radio and route trouble mostly show both ways
  float excused_loss = 0;  // loss that has another likely cause
  std::optional<double> call_kbps;  // roughly what all members together send
  bool surges = false;              // a receiver has seen the queue grow, and not at its own end
  bool others_crowded = false;      // a contact sees a queue both ways to all of its own
};

}  // namespace lanternhall::flow
