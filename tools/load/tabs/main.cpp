// Plays meetings of browser tabs at real servers. `tab_load --help` has the options.
//
// Each tab is the page's own browser::Tab, so the servers get what a page would send them. Only the
// browser around it is a stand-in. A call's tabs share a process, and processes share nothing, so a
// larger load is more processes, on as many machines as it takes.
//
// It prints a JSON line each second. After --seconds it reads every call's log back from the
// servers, and prints a line for each call that failed, and a last line with the verdict. It exits
// with 1 if any event was lost, was still unread, or differed.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <fstream>
#include <thread>

#include "call.h"
#include "runtime/net/addresses.h"

namespace lanternhall::load {
namespace {

// Sockets and tasks are served in batches, since waking for each would cost more than its work.
constexpr Duration kTurn = 4ms;
constexpr Duration kLastLinesWithin = 10s;
constexpr Duration kLongestGathering = 1min;
constexpr size_t kSmallestCall = 6;
constexpr size_t kLargestCall = 60;
constexpr double kMeanOfFurtherMembers = 9.5;  // which makes the mean call 15

struct Options {
  std::string page_url;
  std::vector<std::string> page_addresses;
  std::string page_dir;
  size_t calls = 0;
  size_t size = 0;
  size_t most_active = kLargestCall;
  size_t waiting = 0;
  int seconds = 60;
  int earlier_s = 0;
  int arrive_s = 20;
  double line_every_s = 10;
  int stay_s = 1800;
  double first_visits = 0.2;
  size_t page_connections = 1;
  int round_trip_ms = 40;
  int outage_at_s = 0;
  std::string first_home;
  uint32_t homes = 1;
  int patience_s = 120;
  std::string read_again;
  uint64_t seed = 0;
};

class Load {
 public:
  explicit Load(const Options& options)
      : options_(options), crowd_{PageCache(options.page_dir), options.first_visits} {
    world_.page_url = options.page_url;
    for (const std::string& each : options.page_addresses)
      world_.page_addresses.push_back(parse_address(each));
    world_.page_connections = options.page_connections;
    world_.round_trip = options.round_trip_ms * 1ms;
    if (!options.first_home.empty()) crowd_.first_home = parse_address(options.first_home + ":0");
    crowd_.homes = options.homes;
    Random draws(options.seed != 0 ? options.seed : world_.random.next());
    for (size_t call = 0; call < options.calls; ++call)
      plan_call(draws, options.earlier_s > 0 && call % 2 == 0);
    for (size_t tab = 0; tab < options.waiting; ++tab) {
      world_.agenda.after(draws.between(0s, options.arrive_s * 1s), [this] {
        waiting_.push_back(crowd_.send(world_, {}, [](Visitor&, const nlohmann::json&) {}));
      });
    }
    std::ifstream earlier(options.read_again);
    for (std::string text; std::getline(earlier, text);) {
      if (const auto line = nlohmann::json::parse(text); line.contains("outcome"))
        calls_.push_back(std::make_shared<Call>(world_, crowd_, line));
    }
    if (options.outage_at_s > 0)
      world_.agenda.after(options.outage_at_s * 1s, [this] { for_each(&Call::suffer_outage); });
  }

  int run() {
    run_until("playing", options_.seconds * 1s, [] { return false; });
    for_each(&Call::fall_quiet);
    run_until("ending", kLastLinesWithin, [this] { return sum(&Call::unanswered) == 0; });
    const size_t unanswered = sum(&Call::unanswered);
    waiting_.clear();
    // A crowd that came all at once would only be turned away.
    for (const auto& call : calls_) call->read_back(options_.arrive_s * 100ms);
    run_until("reading", options_.patience_s * 1s, [this] { return sum(&Call::unread) == 0; });
    bool has_failed = false;
    for (const auto& call : calls_) {
      if (const nlohmann::json failure = call->failure(); !failure.is_null()) {
        print(failure);
        has_failed = true;
      }
    }
    print({{"acknowledged", sum(&Call::acknowledged)},
           {"lost", sum(&Call::lost)},
           {"unread", sum(&Call::unread)},
           {"conflicts", sum(&Call::conflicts)},
           {"unanswered", unanswered}});
    return has_failed ? 1 : 0;
  }

 private:
  // Sizes have a long tail, and a tenth of the calls have about a third of the chat.
  void plan_call(Random& draws, bool is_earlier) {
    const auto further = static_cast<size_t>(-kMeanOfFurtherMembers * std::log1p(-draws.unit()));
    const double talkativeness = std::max(-std::log1p(-draws.unit()), 0.01);
    const Duration from = is_earlier ? 0s : options_.earlier_s * 1s;
    const Duration wave = (is_earlier ? options_.earlier_s : options_.arrive_s) * 1s;
    const Duration gathering = std::min(wave / 2, kLongestGathering);
    const Call::Habits habits{
        options_.size > 0 ? options_.size : std::min(kSmallestCall + further, kLargestCall),
        options_.most_active, gathering, scaled(1s, options_.line_every_s / talkativeness),
        options_.stay_s * 1s};
    Call& call = *calls_.emplace_back(std::make_shared<Call>(world_, crowd_, habits));
    world_.agenda.after(from + draws.between(0s, wave - gathering), [&call] { call.begin(); });
  }

  void for_each(void (Call::*action)()) {
    for (const auto& call : calls_) (*call.*action)();
  }
  size_t sum(size_t (Call::*count)() const) const {
    size_t total = 0;
    for (const auto& call : calls_) total += (*call.*count)();
    return total;
  }

  void run_until(std::string_view phase, Duration most, const std::function<bool()>& is_done) {
    const Time began = boot_time();
    for (Duration passed = 1s; passed <= most && !is_done(); passed += 1s) {
      Duration lag{};
      for (Time turn = boot_time(); turn < began + passed; turn = boot_time()) {
        lag = std::max(lag, world_.agenda.run_due());
        world_.io.restart();
        world_.io.poll();
        std::this_thread::sleep_for(turn + kTurn - boot_time());
      }
      const Tally tally = std::exchange(world_.tally, {});
      print({{"phase", phase},
             {"at", to_seconds(unix_time())},
             {"tabs", sum(&Call::tabs) + waiting_.size()},
             {"connected", sum(&Call::connected)},
             {"sockets", world_.sockets_open},
             {"lag_ms", lag / 1ms},
             {"cpu_s", static_cast<double>(std::clock()) / CLOCKS_PER_SEC},
             {"counts", tally.counts},
             {"times_ms", tally.times_ms}});
    }
  }

  static void print(const nlohmann::json& line) {
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);
  }

  Options options_;
  World world_;
  Crowd crowd_;
  std::vector<std::shared_ptr<Call>> calls_;
  std::vector<std::shared_ptr<Visitor>> waiting_;
};

int run(int count, char** words) {
  Options options;
  CLI::App app("Plays meetings of browser tabs at real servers");
  app.option_defaults()->always_capture_default();
  app.add_option("page-url", options.page_url, "Such as https://meet.example")
      ->required()
      ->check(
          [](const std::string& url) { return gateway::host_in(url) ? "" : "it is no origin"; });
  app.add_option("--page-addresses", options.page_addresses,
                 "Where that name leads, as ADDR:PORT, in place of the name service");
  app.add_option("--page-dir", options.page_dir, "A built page, for the names of its files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--calls", options.calls);
  app.add_option("--size", options.size,
                 "Of every call. With 0 they have 6 to 60, and 15 on average");
  app.add_option("--most-active", options.most_active,
                 "Of a call's tabs. The rest join, leave after 5 s, and keep a member's sockets, "
                 "which costs the load far less")
      ->check(CLI::PositiveNumber);
  app.add_option("--waiting", options.waiting, "Further tabs, which stay in the preview");
  app.add_option("--seconds", options.seconds, "Until the logs are read back");
  app.add_option("--earlier-s", options.earlier_s, "In which half of the calls gather first");
  app.add_option("--arrive-s", options.arrive_s, "Within which all other tabs then arrive");
  app.add_option("--line-every-s", options.line_every_s, "Of chat, in an average call")
      ->check(CLI::Range(0.01, 1e6));
  app.add_option("--stay-s", options.stay_s, "Of an average member")->check(CLI::PositiveNumber);
  app.add_option("--first-visits", options.first_visits, "The share with an empty cache");
  app.add_option("--page-connections", options.page_connections,
                 "That a download takes: 1 with HTTP/2, and 6 without")
      ->check(CLI::PositiveNumber);
  app.add_option("--round-trip-ms", options.round_trip_ms, "Added between a tab and anyone else");
  app.add_option("--outage-at-s", options.outage_at_s,
                 "When each call loses its host and a third of the others");
  CLI::Option* home = app.add_option("--first-home", options.first_home,
                                     "An address of this machine that tabs connect from");
  app.add_option("--homes", options.homes, "How many consecutive addresses they take turns with")
      ->check(CLI::PositiveNumber)
      ->needs(home);
  app.add_option("--patience-s", options.patience_s, "For reading the logs back");
  app.add_option("--read-again", options.read_again,
                 "An earlier run's output, whose failed calls are to be read back once more")
      ->check(CLI::ExistingFile);
  app.add_option("--seed", options.seed, "Of the calls' sizes and habits. With 0 it is random");
  CLI11_PARSE(app, count, words);
  return Load(options).run();
}

}  // namespace
}  // namespace lanternhall::load

int main(int count, char** words) try {
  std::signal(SIGPIPE, SIG_IGN);
  return lanternhall::load::run(count, words);
} catch (const std::exception& error) {
  std::fprintf(stderr, "tab_load: %s\n", error.what());
  return 2;
}
