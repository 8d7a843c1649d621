#pragma once

#include <optional>

#include "core/flow/outflow.h"

namespace lanternhall::flow {

// With this much delay, loss is likely an overflow.
inline constexpr Duration kOverflowDelay = 16ms;
// With the way itself, audio would be late.
inline constexpr Duration kUnbearableQueue = 250ms;
inline constexpr Duration kQueueThatLosesAudio = 400ms;
// Loss this far above what is expected is more than chance.
inline constexpr float kSuspectLoss = 0.12F;

// What receipts have said about one bottleneck since the last review.
struct Evidence {
  std::optional<Duration> queue;  // that stands there in this direction only; unknown after a stall
  Duration delay{};               // the same, with what shows in both directions
  Duration round_trip{};
  double delivered_kbps = 0;
  Outcomes outcomes;
  float return_loss = 0;            // trouble on the air or along the way mostly shows both ways
  float excused_loss = 0;           // that has another likely cause
  std::optional<double> call_kbps;  // roughly what all members together send
  bool surges = false;              // a receiver has seen the queue grow, and not at its own end
  bool others_crowded = false;      // a contact sees a queue both ways to all of its own
};

}  // namespace lanternhall::flow
