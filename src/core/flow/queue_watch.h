#pragma once

#include "core/flow/evidence.h"

namespace lanternhall::flow {

// Tells a queue from a longer route. Delay that grows step by step is a queue. So is a steady delay
// that shows in only one direction and does harm, unless it is shrinking by itself.
class QueueWatch {
 public:
  // `strained` if the pacer is nearly full or loss is unusual. Returns whether the queue does harm.
  bool review(Time now, const Evidence& evidence, bool strained);
  // A trial is over, during which the delay was this long.
  void forgive(Duration delay) {
    harmed_at_ = kLongAgo;
    longest_delay_ = std::max(longest_delay_, delay);
  }

  bool growing() const { return growing_; }
  // The number of reviews in a row that have found harm. A long queue counts twice.
  uint32_t harm(Time now) const;
  Time last_seen() const { return seen_at_; }
  Duration stood_for(Time now) const { return now - std::min(began_, now); }
  // The delay has grown in a way that no change of route could explain.
  bool certain() const;
  // It shows both ways, so the contacts send through it too.
  bool both_ways() const { return both_ways_; }
  // Since when it has shown only on the way out, or kNever.
  Time one_way_since() const { return one_way_since_; }

 private:
  Duration last_delay_{};
  Duration longest_delay_{};  // at its last rise
  uint32_t rises_ = 0;        // counted since there was last no queue
  uint32_t harm_ = 0;
  bool growing_ = false;
  bool both_ways_ = false;
  Time one_way_since_ = kNever;
  Time harmed_at_ = kLongAgo;
  Time certain_at_ = kLongAgo;
  Time began_ = kNever;
  Time seen_at_ = kLongAgo;
};

}  // namespace lanternhall::flow
