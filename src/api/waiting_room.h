#pragma once

#include <condition_variable>
#include <mutex>

namespace lanternhall {

// Holds callers back while it is full. libstdc++ 12's counting_semaphore, which would do the same,
// loses wake-ups.
class WaitingRoom {
 public:
  explicit WaitingRoom(size_t places) : free_(places) {}

  void enter() {
    std::unique_lock lock(mutex_);
    freed_.wait(lock, [this] { return free_ > 0; });
    --free_;
  }
  void leave() {
    const std::lock_guard lock(mutex_);
    ++free_;
    freed_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  size_t free_;
};

}  // namespace lanternhall
