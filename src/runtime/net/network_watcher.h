#pragma once

#include "runtime/net/addresses.h"
#include "runtime/os/event_loop.h"

namespace lanternhall {

// Calls a handler when the machine wakes from sleep or its addresses change. It never polls.
class NetworkWatcher {
 public:
  NetworkWatcher(EventLoop& loop, std::function<void()> handler);

 private:
  void on_clock_set();
  void on_kernel_notice();
  void on_settled();

  std::function<void()> handler_;
  std::vector<Address> addresses_;
  Duration slept_;
  Descriptor wall_clock_;
  Descriptor netlink_;
  Watch wall_clock_watch_;
  Watch netlink_watch_;
  Timer settling_;
};

}  // namespace lanternhall
