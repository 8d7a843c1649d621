#pragma once

#include <memory>

#include "runtime/os/event_loop.h"

namespace lanternhall {

// Lets a thread post to a loop that it may outlive. All copies are closed together.
class LoopHandle {
 public:
  explicit LoopHandle(EventLoop& loop) : shared_(new Shared{&loop}) {}

  void post(std::function<void()> task) const {
    const std::lock_guard lock(shared_->mutex);
    if (shared_->loop == nullptr) return;
    shared_->loop->post([self = *this, task = std::move(task)] {
      if (self.is_open()) task();
    });
  }
  // No task begins after this, even one that has been posted.
  void close() const {
    const std::lock_guard lock(shared_->mutex);
    shared_->loop = nullptr;
  }

 private:
  struct Shared {
    EventLoop* loop;
    std::mutex mutex;
  };

  bool is_open() const {
    const std::lock_guard lock(shared_->mutex);
    return shared_->loop != nullptr;
  }

  std::shared_ptr<Shared> shared_;
};

}  // namespace lanternhall
