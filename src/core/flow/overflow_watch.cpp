#include "core/flow/overflow_watch.h"

#include "core/flow/delay_meter.h"

namespace lanternhall::flow {
namespace {

constexpr float kRecentKept = 0.8F;
constexpr float kLossBehindAQueue = 0.08F;
// Loss counts as an overflow if it is heavier than the random loss that repair is planned for, and
// lasts longer than its bursts do.
constexpr float kHeavyLoss = 0.3F;
constexpr float kLull = 0.2F;
constexpr Duration kHeavyFor = 3s;
// The queue must have drained, and every hop have forgotten its loss.
constexpr Duration kRest = 3s;

}  // namespace

void OverflowWatch::review(Time now, const Outcomes& outcomes, Duration added_delay, bool grew) {
  outcomes.add_to(recent_, kRecentKept);
  if (recent_.share() < kLull) {
    heavy_since_ = kNever;
    heavy_ = {};
  } else {
    heavy_since_ = std::min(heavy_since_, now);
    outcomes.add_to(heavy_);
  }
  const bool heavy = heavy_since_ <= now - kHeavyFor && heavy_.share() >= kHeavyLoss;
  queued_ = added_delay >= kStandingQueue && (queued_ || grew);
  if (heavy || (queued_ && recent_.share() >= kLossBehindAQueue)) until_ = now + kRest;
}

}  // namespace lanternhall::flow
