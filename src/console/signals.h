#pragma once

#include <memory>

#include "runtime/os/event_loop.h"

namespace lanternhall {

// Turns signals into calls on the loop. Make it before any thread, since threads take their signal
// mask from their maker.
class Signals {
 public:
  Signals(EventLoop& loop, const std::vector<int>& numbers, std::function<void()> handler);

 private:
  std::function<void()> handler_;
  Descriptor fd_;
  Watch watch_;
};

// SIGTERM, SIGINT, and SIGHUP unless nohup has asked to ignore it.
class StopSignals : Signals {
 public:
  StopSignals(EventLoop& loop, std::function<void()> handler);
};

// To a server with no terminal, SIGHUP is a habit that means "read your files again". It does that
// by itself. Call this before making StopSignals.
void ignore_hangup_without_terminal();

// The same signals, for a process that promises to end within 3 s of one. It then ends whatever its
// threads are waiting for, such as a disk or a reader, so what it stores must survive a crash. Make
// it after any Signals, since it has a thread.
class TimelyExit {
 public:
  TimelyExit(EventLoop& loop, std::function<void()> on_signal);

  // Starts the 3 s without a signal.
  void count_down();
  // The end comes no sooner than a second from now.
  void put_off();
  int code() const;
  void set_code(int code);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;  // with threads that outlive this
  Watch watch_;
};

}  // namespace lanternhall
