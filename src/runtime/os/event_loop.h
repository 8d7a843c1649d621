#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>
#include <mutex>
#include <vector>

#include "core/base/time.h"
#include "runtime/os/descriptor.h"

namespace lanternhall {

// CLOCK_BOOTTIME, which keeps counting under a shut lid.
Time boot_time();
Duration unix_time();

class BeforeWaiting;
class Timer;
class Watch;

// Runs the handlers of descriptors and timers on one thread. It outlives its timers and watches,
// and only post() may be called from another thread.
class EventLoop {
 public:
  EventLoop();

  void run();
  void stop() { stopped_ = true; }
  void post(std::function<void()> task);
  // A handler that throws then costs only its own work. Otherwise run() passes the exception on,
  // and the loop is not fit to run again.
  void on_failure(std::function<void(const std::exception&)> told) {
    on_failure_ = std::move(told);
  }

  // Read before each handler. Never goes back.
  Time now() const { return now_; }

 private:
  friend class BeforeWaiting;
  friend class Timer;
  friend class Watch;

  void call(const std::function<void()>& handler) const;
  void wait_and_dispatch();
  void run_posted();
  void run_due_timers();
  void arm_clock();
  void reorder(size_t position);

  std::function<void(const std::exception&)> on_failure_;
  Descriptor epoll_;
  Descriptor clock_;
  Descriptor doorbell_;
  Time now_ = boot_time();
  Time armed_for_ = kNever;
  bool stopped_ = false;
  std::vector<BeforeWaiting*> before_waiting_;
  std::vector<Timer*> timers_;  // a binary heap, earliest first
  std::array<epoll_event, 256> ready_{};
  size_t ready_count_ = 0;
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_;
};

// A deadline that can be moved without allocating. It fires once for each set().
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> handler)
      : loop_(loop), handler_(std::move(handler)) {}
  Timer(const Timer&) = delete;
  ~Timer() { set(kNever); }

  // kNever cancels.
  void set(Time due);
  Time due() const { return due_; }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> handler_;
  Time due_ = kNever;
  size_t position_ = 0;
};

// Calls a handler for as long as a descriptor is ready. The descriptor outlives the watch.
class Watch {
 public:
  Watch(EventLoop& loop, int fd, std::function<void()> handler, uint32_t events = EPOLLIN);
  Watch(const Watch&) = delete;
  ~Watch();

 private:
  friend class EventLoop;

  EventLoop& loop_;
  int fd_;
  std::function<void()> handler_;
};

// Runs a task each time the loop is about to wait, the newest task first. For work that is worth
// doing once for a whole batch of input. The task must not make or destroy another.
class BeforeWaiting {
 public:
  BeforeWaiting(EventLoop& loop, std::function<void()> task) : loop_(loop), task_(std::move(task)) {
    loop_.before_waiting_.insert(loop_.before_waiting_.begin(), this);
  }
  BeforeWaiting(const BeforeWaiting&) = delete;
  ~BeforeWaiting() { std::erase(loop_.before_waiting_, this); }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> task_;
};

}  // namespace lanternhall
