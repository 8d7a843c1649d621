#include <malloc.h>
#include <sys/time.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <iostream>

#include "arguments/call_arguments.h"
#include "arguments/values.h"
#include "meet/output/printer.h"
#include "meet/server/library_participant.h"
#include "meet/server/page_server.h"
#include "meet/server/reporter.h"

namespace meet {
namespace {

using namespace std::chrono_literals;
using lanternhall::CallEvent;
using Clock = std::chrono::steady_clock;
using Type = CallEvent::Type;

constexpr auto kLookEvery = 50ms;
constexpr int kUsageError = 2;

struct Options {
  lanternhall::CallOptions call;
  std::string council = "servers";
  uint16_t port = 0;
  std::string page_dir = lanternhall::web::default_page_folder();
  bool json = false;
};

// A disk that hangs would hold up the start or the end for longer.
constexpr std::chrono::microseconds kExitWithin = 2850ms;
constexpr std::chrono::microseconds kExitAfterEnd = 150ms;
// Well past the longest time for which those who stay may need a leaver.
constexpr auto kLongestLeave = 60s;

std::atomic<bool> told_to_leave = false;

void exit_in(std::chrono::microseconds wait) {
  std::signal(SIGALRM, [](int) { _exit(0); });
  const itimerval once{.it_value = {.tv_sec = wait / 1s, .tv_usec = (wait % 1s).count()}};
  setitimer(ITIMER_REAL, &once, nullptr);
}

void on_signal(int /*number*/) {
  if (!told_to_leave.exchange(true)) exit_in(kExitWithin);
}

void add_options(CLI::App& command, Options& options) {
  lanternhall::add_call_options(command, options.call);
  command.add_option("--port", options.port, "The page's port on loopback (default: a free one)")
      ->transform(lanternhall::whole_number(0, UINT16_MAX));
  lanternhall::add_text(command, "--page-dir", "DIR", options.page_dir,
                        "The page's files, if not the installed ones");
  command.add_flag("--json", options.json, "Print JSON lines in place of text");
}

void meet(const Options& options) {
  // Each of the HTTP server's many threads would keep a heap of its own.
  mallopt(M_ARENA_MAX, 2);
  const lanternhall::web::Site site(options.page_dir);
  lanternhall::web::Port port = take_page_port(options.port);
  lanternhall::Call call(options.call, options.council == "members"
                                           ? lanternhall::Council::kMembers
                                           : lanternhall::Council::kServers);
  LibraryParticipant participant(call);
  MediaSocket media(participant);
  SharedRoom room(participant);
  const PageServer server(std::move(port), site, room, media);
  Reporter reporter(call, server.url(), options.json);
  for (std::optional<Clock::time_point> exit_by;;) {
    if (told_to_leave && !exit_by) {
      exit_by = Clock::now() + kExitWithin - kLookEvery;
      exit_in(kLongestLeave);  // the call ends by itself, whatever the disk does
      call.leave();
    }
    room.tick();
    media.flush();
    std::optional<CallEvent> event = call.next_event(kLookEvery);
    if (!event) continue;
    if (event->type == Type::kEnded && event->cause == lanternhall::CallCause::kMeetingEnded)
      event->text.clear();  // it is no failure
    media.on_event(*event);
    room.on_event(*event);
    reporter.on_event(*event);
    if (event->type != Type::kEnded) continue;
    if (exit_by) {
      exit_in(std::max(std::chrono::floor<std::chrono::microseconds>(*exit_by - Clock::now()),
                       kExitAfterEnd));
    }
    room.wait_until_seen();
    if (!event->text.empty()) throw std::runtime_error(event->text);
    return;
  }
}

int run(int argc, char** argv) {
  CLI::App app{"A Lanternhall meeting in your browser.", "lanternhall-meet"};
  app.set_version_flag("--version", LANTERNHALL_VERSION);
  app.require_subcommand(1);
  Options options;
  CLI::App& start = *app.add_subcommand("start", "Create a call, and serve its page");
  lanternhall::add_rendezvous_option(start, options.call);
  start
      .add_option("--council", options.council,
                  "Who stores a new call's events: with servers they outlive every member, and "
                  "with members the call goes on while the rendezvous is down")
      ->check(CLI::IsMember({"servers", "members"}))
      ->capture_default_str();
  add_options(start, options);
  CLI::App& join = *app.add_subcommand("join", "Join a call, and serve its page");
  lanternhall::add_invite_argument(join, options.call, [] {});
  add_options(join, options);
  try {
    app.parse(lanternhall::words_to_parse(argc, argv));
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) != 0) return kUsageError;
    if (!std::cout.flush()) throw std::runtime_error("cannot write to stdout");
    return 0;
  }
  meet(options);
  return 0;
}

}  // namespace
}  // namespace meet

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, meet::on_signal);
  // nohup asks for that one to be ignored.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) std::signal(SIGHUP, meet::on_signal);
  int exit_code = 1;
  try {
    exit_code = meet::run(argc, argv);
  } catch (const std::exception& error) {
    meet::print_error(error.what());
  }
  meet::flush_printed();
  return exit_code;
}
