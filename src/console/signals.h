#pragma once

#include "runtime/os/event_loop.h"

namespace lanternhall {

// Turns signals into calls on the loop. Make it before any thread, since threads take their signal
// mask from their maker.
class Signals {
 public:
  Signals(EventLoop& loop, const std::vector<int>& numbers, std::function<void()> handler);

 private:
  std::function<void()> handler_;
  Descriptor fd_;
  Watch watch_;
};

// SIGTERM, SIGINT, and SIGHUP unless nohup has asked to ignore it.
class StopSignals : Signals {
 public:
  StopSignals(EventLoop& loop, std::function<void()> handler);
};

}  // namespace lanternhall
