#pragma once

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <thread>

#include "runtime/server/turn_pacer.h"
#include "web/stream.h"

namespace lanternhall::web {

// One of the gateway's threads. A connection belongs to one worker for as long as it is open, and
// other threads reach it only by posting to that worker.
class Worker {
 public:
  Worker() = default;
  Worker(const Worker&) = delete;
  ~Worker() { stop(); }

  asio::io_context& context() { return context_; }

  void start() {
    thread_ = std::jthread([this] {
      const auto keeps_running = asio::make_work_guard(context_);
      for (TurnPacer pacer; context_.run_one() > 0; pacer.nap()) context_.poll();
    });
  }
  // Returns once no more of its handlers will run.
  void stop() {
    context_.stop();
    thread_ = {};
  }

  // From any thread. False if too many tasks are waiting, and the task is then dropped.
  template <class Task>
  bool offer(Task task) {
    if (waiting_ >= kMostWaiting) return false;
    ++waiting_;
    asio::post(context_, [this, task = std::move(task)]() mutable {
      --waiting_;
      task();
    });
    return true;
  }

 private:
  static constexpr size_t kMostWaiting = 16'384;

  std::atomic<size_t> waiting_ = 0;
  asio::io_context context_{1};
  std::jthread thread_;
};

}  // namespace lanternhall::web
