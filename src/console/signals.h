#pragma once

#include "runtime/os/event_loop.h"

namespace lanternhall {

// Turns SIGTERM, SIGINT and SIGHUP into calls on the loop. Make it before any thread, since threads
// take their signal mask from their maker.
class StopSignals {
 public:
  StopSignals(EventLoop& loop, std::function<void()> handler);

 private:
  std::function<void()> handler_;
  Descriptor fd_;
  Watch watch_;
};

}  // namespace lanternhall
