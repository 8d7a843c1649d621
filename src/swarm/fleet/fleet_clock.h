#pragma once

#include <atomic>

#include "runtime/os/event_loop.h"

namespace lanternhall::swarm {

// Calls are played this much at a time, once it has passed. Most of a peer's cost is fetching it
// from memory, which is then done once for several steps. Few paths of the model are shorter, so
// what is sent in one turn is seldom due before the next.
inline constexpr Duration kTurn = 10ms;

// When the last turn ended. That is the same instant on all machines.
constexpr Time turn_before(Time now) {
  return now - (now.time_since_epoch() % kTurn + kTurn) % kTurn;
}

// The scenario's clock on this machine: 0 at the first join. The wall clock only sets it. After
// that it moves up to any neighbour's that is ahead, so all end within one trip of the foremost,
// and nothing is ever heard before it was said. Any thread may use it.
class FleetClock {
 public:
  // A neighbour further ahead than this has a wrong clock, and is not followed.
  static constexpr Duration kLongestStep = 5s;

  void start_in(Duration wait) { zero_ = boot_time() + wait; }
  Time now() const { return Time{boot_time() - zero_.load(std::memory_order_relaxed)}; }

  void hear(Time theirs) {
    Time zero = zero_.load();
    const Time implied = boot_time() - theirs.time_since_epoch();
    if (implied < zero && zero - implied <= kLongestStep)
      zero_.compare_exchange_strong(zero, implied);
  }

 private:
  std::atomic<Time> zero_{};
};

}  // namespace lanternhall::swarm
