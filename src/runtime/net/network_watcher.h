#pragma once

#include <optional>

#include "runtime/net/addresses.h"
#include "runtime/os/event_loop.h"

namespace lanternhall {

// Tells when the machine wakes from sleep, and when its addresses or its way out change. It polls
// only while the system will not list its addresses, or tell of changes.
class NetworkWatcher {
 public:
  // With where a socket bound to `bound` can now be reached.
  using OnMoved = std::function<void(std::vector<Address> local)>;

  NetworkWatcher(EventLoop& loop, const Address& bound, std::function<void()> on_woke,
                 OnMoved on_moved);

  // Without waiting for the kernel's notice.
  void look();

 private:
  struct Surroundings {
    std::vector<Address> addresses;
    std::array<Address, 2> default_sources;

    static Surroundings present();
    friend bool operator==(const Surroundings&, const Surroundings&) = default;
  };

  void on_clock_set();
  void on_kernel_notice();

  Address bound_;
  std::function<void()> on_woke_;
  OnMoved on_moved_;
  Surroundings known_;
  Duration slept_;
  Descriptor wall_clock_;
  Descriptor netlink_;
  Watch wall_clock_watch_;
  std::optional<Watch> netlink_watch_;
  Timer next_look_;
};

}  // namespace lanternhall
