#include "console/signals.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>

#include "core/self/departure.h"

namespace lanternhall {
namespace {

constexpr Duration kPutOffBy = 1s;

using Steady = std::chrono::steady_clock;

sigset_t block(const std::vector<int>& numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : numbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

int open_signal_queue(const std::vector<int>& numbers) {
  const sigset_t signals = block(numbers);
  return checked(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "cannot watch for signals");
}

std::vector<int> stop_signals() {
  struct sigaction hangup {};
  sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler == SIG_IGN) return {SIGTERM, SIGINT};
  return {SIGTERM, SIGINT, SIGHUP};
}

}  // namespace

Signals::Signals(EventLoop& loop, const std::vector<int>& numbers, std::function<void()> handler)
    : handler_(std::move(handler)),
      fd_(open_signal_queue(numbers)),
      watch_(loop, fd_.get(), [this] {
        signalfd_siginfo signal{};
        if (read(fd_.get(), &signal, sizeof signal) > 0) handler_();
      }) {}

StopSignals::StopSignals(EventLoop& loop, std::function<void()> handler)
    : Signals(loop, stop_signals(), std::move(handler)) {}

void ignore_hangup_without_terminal() {
  if (!std::ifstream("/dev/tty")) std::signal(SIGHUP, SIG_IGN);
}

struct TimelyExit::Shared {
  Descriptor doorbell{checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot watch for signals")};
  std::atomic<int> code = 0;
  std::atomic<bool> counting = false;
  std::atomic<Steady::time_point> not_before{};

  void exit_in_time() {
    if (counting.exchange(true)) return;
    std::this_thread::sleep_for(leave_budget::kExit);
    while (Steady::now() < not_before.load()) std::this_thread::sleep_until(not_before.load());
    constexpr std::string_view kWhy =
        "lanternhall: ending without waiting any longer for a slow disk or reader\n";
    if (pollfd log{STDERR_FILENO, POLLOUT}; poll(&log, 1, 0) > 0) {
      std::ignore = write(STDERR_FILENO, kWhy.data(), kWhy.size());
    }
    _exit(code);
  }
};

TimelyExit::TimelyExit(EventLoop& loop, std::function<void()> on_signal)
    : shared_(std::make_shared<Shared>()),
      watch_(loop, shared_->doorbell.get(), [this, on_signal = std::move(on_signal)] {
        if (eventfd_t rung = 0; eventfd_read(shared_->doorbell.get(), &rung) == 0) on_signal();
      }) {
  std::thread([shared = shared_, signals = block(stop_signals())] {
    int number = 0;
    sigwait(&signals, &number);
    eventfd_write(shared->doorbell.get(), 1);
    shared->exit_in_time();
  }).detach();
}

void TimelyExit::count_down() {
  if (!shared_->counting) std::thread([shared = shared_] { shared->exit_in_time(); }).detach();
}

void TimelyExit::put_off() { shared_->not_before = Steady::now() + kPutOffBy; }

int TimelyExit::code() const { return shared_->code; }

void TimelyExit::set_code(int code) { shared_->code = code; }

}  // namespace lanternhall
