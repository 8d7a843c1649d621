#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace lanternhall::browser {

// Measures what this tab's processor can do for the call, from the turns that its Worker takes. A
// turn lasts longer on a slow processor, and also when other work interrupts it. One that a timer
// should have begun comes late when the processor is taken altogether.
class ProcessorGauge {
 public:
  struct Turn {
    Time began;
    Time ended;
    uint32_t datagrams = 0;  // sent and received
    Time next_due = kNever;
  };

  // True if that changes a reading. They change in large steps, and at most once a second.
  bool on_turn(const Turn& turn);
  // How many would fill the Worker if it relayed, whatever it does now. That is the busiest of the
  // threads that a datagram passes. 0 until it is known.
  uint32_t datagrams_per_second() const { return datagrams_per_second_; }
  // It is held up again and again, for longer than a child waits for a steady parent.
  bool stalls() const { return stalls_; }

 private:
  bool review();

  Time due_ = kNever;
  Time next_review_ = kLongAgo;
  // Both fade.
  double busy_seconds_ = 0;
  double work_ = 0;               // in datagrams
  uint32_t stalled_seconds_ = 0;  // a bit for each, and the lowest for the present one
  uint32_t datagrams_per_second_ = 0;
  bool stalls_ = false;
};

}  // namespace lanternhall::browser
