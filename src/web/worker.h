#pragma once

#include <sys/resource.h>

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <deque>
#include <thread>

#include "runtime/server/turn_pacer.h"
#include "web/stream.h"

namespace lanternhall::web {

// One of the gateway's threads. A connection belongs to one worker at a time, and other threads
// reach it only by posting to that worker.
class Worker {
 public:
  Worker() = default;
  Worker(const Worker&) = delete;
  ~Worker() { stop(); }

  asio::io_context& context() { return context_; }

  // Its thread is that much nicer than the caller's: see sched(7).
  void start(int niceness) {
    thread_ = std::jthread([this, niceness] {
      // Linux keeps a nice value for each thread.
      if (niceness > 0) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness);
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

// A set of workers that take new connections in turn.
class WorkerPool {
 public:
  explicit WorkerPool(size_t count) : all_(count) {}

  auto begin() { return all_.begin(); }
  auto end() { return all_.end(); }
  // From any thread.
  Worker& next() { return all_[turns_++ % all_.size()]; }

 private:
  std::deque<Worker> all_;
  std::atomic<size_t> turns_ = 0;
};

}  // namespace lanternhall::web
