#include "sim/fleet/crash_guard.h"

#include <unistd.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <mutex>

namespace lanternhall::sim {
namespace {

struct Guard {
  std::string note;
  sigjmp_buf way_out;
};

thread_local Guard* current_guard = nullptr;
std::array<struct sigaction, NSIG> earlier_actions;

void on_crash(int signal) {
  if (current_guard) {
    [[maybe_unused]] const auto written =
        write(STDERR_FILENO, current_guard->note.data(), current_guard->note.size());
    // Calls share no state, so one that aborted has harmed no other.
    if (signal == SIGABRT) siglongjmp(current_guard->way_out, 1);
  }
  // On return the fault happens again, and meets whatever would have handled it.
  sigaction(signal, &earlier_actions[signal], nullptr);
}

void install_handlers() {
  struct sigaction action {};
  action.sa_handler = on_crash;
  for (const int signal : {SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL}) {
    sigaction(signal, &action, &earlier_actions[signal]);
  }
}

}  // namespace

std::optional<std::string> guard_against_crash(const std::string& replay,
                                               const std::function<void()>& play) {
  static std::once_flag installed;
  std::call_once(installed, install_handlers);
  Guard guard{.note = "A call crashed. Replay it: " + replay + "\n"};
  std::optional<std::string> crash;
  if (sigsetjmp(guard.way_out, 1) == 0) {
    current_guard = &guard;
    try {
      play();
    } catch (const std::exception& error) {
      crash = std::string("exception: ") + error.what();
    }
  } else {
    crash = "broken invariant: see stderr";
  }
  current_guard = nullptr;
  return crash;
}

}  // namespace lanternhall::sim
