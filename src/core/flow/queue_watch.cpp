#include "core/flow/queue_watch.h"

#include <utility>

#include "core/flow/delay_meter.h"

namespace lanternhall::flow {
namespace {

constexpr Duration kGrowth = 5ms;
constexpr Duration kLongQueue = 100ms;
constexpr Duration kHarmRemembered = 400ms;
// A change of route may show in two steps, as the feedback reports come in.
constexpr uint32_t kRisesOfAQueue = 3;
// A queue that has once filled slowly may fill again in a single step, so it is remembered for this
// long.
constexpr Duration kQueueRemembered = 10s;

}  // namespace

bool QueueWatch::review(Time now, const Evidence& evidence, bool strained) {
  growing_ = false;
  if (!evidence.queue) {
    last_delay_ = Duration::max();
    return false;
  }
  const Duration delay = evidence.delay;
  const bool shrinking = delay + kGrowth < std::exchange(last_delay_, delay);
  if (delay < kOverflowDelay) {
    longest_delay_ = {};
    rises_ = 0;
    began_ = kNever;
    both_ways_ = false;
    one_way_since_ = kNever;
    return false;
  }
  seen_at_ = now;
  began_ = std::min(began_, now);
  both_ways_ = *evidence.queue < std::min(delay / 2, kLongQueue);
  one_way_since_ = both_ways_ ? kNever : std::min(one_way_since_, now);
  growing_ = delay >= std::max(kStandingQueue, longest_delay_ + kGrowth);
  if (growing_) longest_delay_ = delay;
  rises_ += growing_ ? 1 : 0;
  if (growing_ && now - certain_at_ < kQueueRemembered) rises_ = kRisesOfAQueue;
  // A peer that missed the queue's growth believes the others who saw it.
  if (both_ways_ && evidence.others_crowded && delay >= kStandingQueue)
    rises_ = std::max(rises_, kRisesOfAQueue);
  if (growing_ && certain()) certain_at_ = now;

  const bool stands = *evidence.queue >= kStandingQueue && !shrinking;
  const bool is_long = stands && *evidence.queue >= kLongQueue;
  if (!growing_ && !is_long && !(stands && strained)) return false;
  harm_ = harm(now) + (is_long ? 2 : 1);
  harmed_at_ = now;
  return true;
}

uint32_t QueueWatch::harm(Time now) const { return now - harmed_at_ > kHarmRemembered ? 0 : harm_; }

bool QueueWatch::certain() const { return rises_ >= kRisesOfAQueue; }

}  // namespace lanternhall::flow
