#include "console/signals.h"

#include <sys/signalfd.h>

#include <csignal>

namespace lanternhall {
namespace {

int open_signal_queue() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  struct sigaction hangup {};
  sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);  // ignored under nohup
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return checked(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "cannot watch for signals");
}

}  // namespace

StopSignals::StopSignals(EventLoop& loop, std::function<void()> handler)
    : handler_(std::move(handler)), fd_(open_signal_queue()), watch_(loop, fd_.get(), [this] {
        signalfd_siginfo signal{};
        if (read(fd_.get(), &signal, sizeof signal) > 0) handler_();
      }) {}

}  // namespace lanternhall
