#pragma once

#include <thread>

#include "runtime/os/event_loop.h"

namespace lanternhall {

// Keeps a loop's turns a little apart. To be woken for a datagram costs several times as much as to
// answer it, most of all in a virtual machine, so a busy thread naps and then takes a batch.
class TurnPacer {
 public:
  // For the end of each turn.
  void nap() {
    std::this_thread::sleep_for(began_ + kShortestTurn - boot_time());
    began_ = boot_time();
  }

 private:
  static constexpr Duration kShortestTurn = 1ms;

  Time began_ = boot_time();
};

}  // namespace lanternhall
