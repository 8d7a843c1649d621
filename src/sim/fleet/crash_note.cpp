#include "sim/fleet/crash_note.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <mutex>

namespace lanternhall::sim {
namespace {

thread_local const std::string* current_note = nullptr;
std::array<struct sigaction, NSIG> earlier_actions;

// On return the fault happens again, and meets whatever would have handled it.
void on_crash(int signal) {
  if (current_note) {
    [[maybe_unused]] const auto written =
        write(STDERR_FILENO, current_note->data(), current_note->size());
  }
  sigaction(signal, &earlier_actions[signal], nullptr);
}

}  // namespace

CrashNote::CrashNote(std::string note) : note_(std::move(note)) {
  static std::once_flag installed;
  std::call_once(installed, [] {
    struct sigaction action {};
    action.sa_handler = on_crash;
    for (const int signal : {SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL}) {
      sigaction(signal, &action, &earlier_actions[signal]);
    }
  });
  current_note = &note_;
}

CrashNote::~CrashNote() { current_note = nullptr; }

}  // namespace lanternhall::sim
