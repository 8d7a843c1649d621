#include "console/signals.h"

#include <sys/signalfd.h>

#include <csignal>

namespace lanternhall {
namespace {

int open_signal_queue(const std::vector<int>& numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : numbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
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

}  // namespace lanternhall
