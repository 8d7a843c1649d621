#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>

namespace lanternhall::sim {

// Redraws one line of stderr on a terminal. Elsewhere it prints a line now and then.
class ProgressBar {
 public:
  explicit ProgressBar(uint64_t total) : total_(total) {}
  ProgressBar(const ProgressBar&) = delete;
  ~ProgressBar() {
    if (on_terminal_) std::fputs("\r\033[K", stderr);
  }

  double elapsed_s() const { return std::chrono::duration<double>(Clock::now() - began_).count(); }

  void advance() {
    ++done_;
    const double elapsed = elapsed_s();
    if (elapsed - drawn_at_s_ < (on_terminal_ ? 0.1 : 20)) return;
    drawn_at_s_ = elapsed;
    const double share = static_cast<double>(done_) / static_cast<double>(total_);
    fmt::print(stderr, "{}[{:<{}}] {} of {} calls, {:.0f} s left{}", on_terminal_ ? "\r" : "",
               std::string(static_cast<size_t>(share * kWidth), '#'), kWidth, done_, total_,
               elapsed / share - elapsed, on_terminal_ ? "\033[K" : "\n");
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr int kWidth = 30;

  uint64_t total_;
  uint64_t done_ = 0;
  bool on_terminal_ = isatty(STDERR_FILENO) != 0;
  Clock::time_point began_ = Clock::now();
  double drawn_at_s_ = 0;
};

}  // namespace lanternhall::sim
