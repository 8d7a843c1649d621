#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>

#include "meet/server/page_server.h"

namespace meet {
namespace {

using namespace std::chrono_literals;
using lanternhall::CallEvent;
using nlohmann::json;
using Type = CallEvent::Type;

constexpr int kUsageError = 2;

struct Options {
  lanternhall::CallOptions call;
  uint16_t port = 0;
  bool json = false;
};

std::atomic<bool> told_to_leave = false;

void add_options(CLI::App& command, Options& options) {
  lanternhall::CallOptions& call = options.call;
  command.add_option("--name", call.name, "Shown to the others (default: your login name)");
  command.add_option("--listen", call.listen, "The peer's one UDP socket, as ADDR:PORT");
  command.add_option("--state-dir", call.state_dir, "Its log and votes");
  command.add_option("--identity", call.identity, "Its key, created if missing");
  command.add_option("--region", call.region, "Its failure domain");
  command.add_option("--uplink-kbps", call.uplink_kbps, "A claim about its uplink");
  command.add_option("--max-children", call.max_children, "A cap on the peers that it feeds");
  command.add_option("--port", options.port, "The page's port on loopback (default: a free one)");
  command.add_flag("--json", options.json, "Print JSON lines in place of text");
}

void print(const Options& options, const json& event, const std::string& text) {
  if (!options.json && text.empty()) return;
  fmt::print("{}\n",
             options.json ? event.dump(-1, ' ', true, json::error_handler_t::replace) : text);
  std::fflush(stdout);
}

// Members' names go only into JSON, so nothing of theirs reaches a terminal.
void report(const Options& options, const CallEvent& event) {
  if (event.type == Type::kState) {
    const std::string state = word_for(event.state);
    print(options, {{"event", "state"}, {"state", state}, {"why", event.text}},
          event.text.empty() ? state : state + ": " + event.text);
  } else if (event.type == Type::kInvite) {
    print(options, {{"event", "invite"}, {"invite", event.text}},
          "The invite is now " + event.text);
  } else if (event.type == Type::kHost || event.type == Type::kRoot) {
    print(options, {{"event", event.type == Type::kHost ? "host" : "root"}, {"name", event.name}},
          "");
  } else if (event.type == Type::kWarning) {
    fmt::print(stderr, "lanternhall-meet: {}\n", event.text);
  }
}

void meet(const Options& options) {
  gst_init(nullptr, nullptr);
  lanternhall::Call call(options.call);
  Gateway gateway(call);
  Room room(call, gateway);
  const PageServer server(options.port, room, gateway);
  print(
      options,
      {{"event", "ready"}, {"name", call.name()}, {"invite", call.invite()}, {"url", server.url()}},
      fmt::format("Open {}\nOthers come in with: lanternhall-meet join {}", server.url(),
                  call.invite()));
  while (true) {
    if (told_to_leave.exchange(false)) call.leave();
    std::optional<CallEvent> event = call.next_event(50ms);
    if (!event) continue;
    gateway.on_event(*event);
    room.on_event(*event);
    report(options, *event);
    if (event->type != Type::kEnded) continue;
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
  start
      .add_option("--rendezvous", options.call.rendezvous, "Where newcomers find it, as ADDR:PORT")
      ->required();
  add_options(start, options);
  CLI::App& join = *app.add_subcommand("join", "Join a call, and serve its page");
  join.add_option("invite", options.call.invite, "As printed by start")
      ->envname("LANTERNHALL_INVITE")
      ->multi_option_policy(CLI::MultiOptionPolicy::Join)
      ->allow_extra_args()
      ->required();
  add_options(join, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageError;
  }
  meet(options);
  return 0;
}

}  // namespace
}  // namespace meet

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal, [](int) { meet::told_to_leave = true; });
  }
  try {
    return meet::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "lanternhall-meet: %s\n", error.what());
    return 1;
  }
}
