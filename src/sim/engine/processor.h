#pragma once

#include "scenario/plan.h"

namespace lanternhall::sim {

// The time that a browser spends on the call. Each datagram passes several threads, and the busiest
// of those handles them one after another, in both directions. A native program's cost is a twelfth
// of a browser's, and is left out. journal/sixty-browsers.md has the measurements.
class Processor {
 public:
  // A browser drops what would wait longer than this.
  static constexpr Duration kLongestBacklog = 500ms;

  // `stolen` is the median share of the time for which a virtual machine's host takes its cores.
  Processor(scenario::Client client, double stolen, Random random, Time now);

  // That fill a page's processor.
  double datagrams_per_second() const;
  Duration backlog(Time now);
  // Takes on one datagram, and returns how long that waits for all the work before it.
  Duration take(Time now);
  // Returns how long that takes. The page's own thread works on one at a time.
  Duration prepare_connection(Time now);
  // One of the four round trips of ICE and DTLS.
  void take_step_of_connecting(Time now);

 private:
  void hold_up(Time from, Duration length);
  void steal();

  int slowness_;
  double median_stolen_;
  Random random_;
  double stolen_ = 0;  // during the present spell
  Time spell_ends_;
  Time next_theft_ = kNever;
  Time busy_until_ = kLongAgo;
  Time page_busy_until_ = kLongAgo;
};

}  // namespace lanternhall::sim
