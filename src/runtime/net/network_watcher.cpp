#include "runtime/net/network_watcher.h"

#include <linux/rtnetlink.h>
#include <sys/timerfd.h>

#include <limits>

namespace lanternhall {
namespace {

// One change of network comes as several notices: link, address, route.
constexpr Duration kSettlingTime = 20ms;
constexpr Duration kShortestSleep = 100ms;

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

}  // namespace

NetworkWatcher::NetworkWatcher(EventLoop& loop, std::function<void()> handler)
    : handler_(std::move(handler)),
      slept_(total_sleep()),
      wall_clock_(checked(timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC), "cannot create a timer")),
      netlink_(checked(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
                       "cannot watch for changes of address")),
      wall_clock_watch_(loop, wall_clock_.get(), [this] { on_clock_set(); }),
      netlink_watch_(loop, netlink_.get(), [this] { on_kernel_notice(); }),
      settling_(loop, [this] { on_settled(); }) {
  await_clock_jump(wall_clock_);
  // Some sandboxes refuse this. Links then notice a new address by themselves, a little later.
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR};
  std::ignore = bind(netlink_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups);
  addresses_ = local_addresses({});
}

void NetworkWatcher::on_clock_set() {
  await_clock_jump(wall_clock_);
  const Duration before = std::exchange(slept_, total_sleep());
  if (slept_ - before >= kShortestSleep) handler_();
}

void NetworkWatcher::on_kernel_notice() {
  recv(netlink_.get(), nullptr, 0, 0);
  if (settling_.due() == kNever) settling_.set(boot_time() + kSettlingTime);
}

void NetworkWatcher::on_settled() {
  const std::vector<Address> before = std::exchange(addresses_, local_addresses({}));
  if (before != addresses_) handler_();
}

}  // namespace lanternhall
