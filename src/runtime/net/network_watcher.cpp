#include "runtime/net/network_watcher.h"

#include <linux/rtnetlink.h>
#include <sys/timerfd.h>

#include <limits>

namespace lanternhall {
namespace {

// One change of network comes as several notices: link, address, route.
constexpr Duration kSettlingTime = 20ms;
constexpr Duration kShortestSleep = 100ms;
constexpr Duration kLookAgainAfter = 500ms;

// steady_clock stands still during sleep, and the boot clock does not.
Duration total_sleep() {
  const auto awake = std::chrono::steady_clock::now().time_since_epoch();
  return boot_time().time_since_epoch() - std::chrono::duration_cast<Duration>(awake);
}

// The kernel cancels such a timer whenever the wall clock jumps, which it does on every wake.
void await_clock_jump(const Descriptor& timer) {
  const itimerspec never{.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
  timerfd_settime(timer.get(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, nullptr);
}

// None if a sandbox forbids it.
Descriptor open_netlink() {
  const int fd = socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE);
  if (fd < 0 && is_forbidden(errno)) return Descriptor();
  Descriptor netlink(checked(fd, "cannot watch for changes of address"));
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR |
                                        RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE |
                                        1U << (RTNLGRP_IPV6_RULE - 1)};
  const bool bound = bind(fd, reinterpret_cast<const sockaddr*>(&groups), sizeof groups) == 0;
  return bound ? std::move(netlink) : Descriptor();
}

}  // namespace

NetworkWatcher::Surroundings NetworkWatcher::Surroundings::present() {
  return {local_addresses({}), lanternhall::default_sources()};
}

NetworkWatcher::NetworkWatcher(EventLoop& loop, const Address& bound, std::function<void()> on_woke,
                               OnMoved on_moved)
    : bound_(bound),
      on_woke_(std::move(on_woke)),
      on_moved_(std::move(on_moved)),
      slept_(total_sleep()),
      wall_clock_(checked(timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC), "cannot create a timer")),
      netlink_(open_netlink()),
      wall_clock_watch_(loop, wall_clock_.get(), [this] { on_clock_set(); }),
      next_look_(loop, [this] { look(); }) {
  await_clock_jump(wall_clock_);
  if (netlink_.get() >= 0) {
    netlink_watch_.emplace(loop, netlink_.get(), [this] { on_kernel_notice(); });
  } else {
    next_look_.set(boot_time() + kLookAgainAfter);
  }
  known_ = Surroundings::present();
}

void NetworkWatcher::on_clock_set() {
  await_clock_jump(wall_clock_);
  const Duration before = std::exchange(slept_, total_sleep());
  if (slept_ - before >= kShortestSleep) on_woke_();
}

void NetworkWatcher::on_kernel_notice() {
  recv(netlink_.get(), nullptr, 0, 0);
  next_look_.set(std::min(next_look_.due(), boot_time() + kSettlingTime));
}

void NetworkWatcher::look() {
  Surroundings present;
  std::vector<Address> local;
  try {
    present = Surroundings::present();
    local = local_addresses(bound_);
  } catch (const std::system_error&) {  // no descriptor is free, say
    return next_look_.set(boot_time() + kLookAgainAfter);
  }
  if (!netlink_watch_) next_look_.set(boot_time() + kLookAgainAfter);
  if (std::exchange(known_, present) != present) on_moved_(std::move(local));
}

}  // namespace lanternhall
