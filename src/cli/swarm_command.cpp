#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <stdexcept>
#include <thread>

#include "cli/commands.h"
#include "cli/fleet_options.h"
#include "cli/report_options.h"
#include "cli/scenario_options.h"
#include "core/base/release.h"
#include "swarm/swarm.h"

namespace lanternhall {
namespace {

constexpr double kLatestUnixTime = 4e9;
constexpr double kUsualCrossingShare = 0.1;

struct SwarmOptions {
  ScenarioOptions source;
  std::filesystem::path machines;
  std::optional<uint32_t> index;
  std::optional<double> start;
  uint32_t shards = 1;
  swarm::Crossing crossing{.share = kUsualCrossingShare};
  bool describe = false;
  swarm::Options swarm{.threads = std::max(1U, std::thread::hardware_concurrency())};
  check::ReportFiles files;
};

int play(SwarmOptions& options) {
  swarm::Options& swarm = options.swarm;
  const scenario::Scenario scenario = options.source.load();
  if (std::ranges::any_of(scenario.groups, [](const auto& group) { return group.pages > 0; }))
    throw std::runtime_error(
        "a swarm has no browsers, so only `sim` plays a scenario with \"pages\"");
  swarm.scale = options.source.scale;
  swarm.release = to_string(this_release());
  if (!options.machines.empty()) {
    swarm.machines = swarm::read_machine_list(options.machines);
    if (options.crossing.machines > 0) swarm.crossing = options.crossing;
    if (options.describe) {
      fmt::print("{}", swarm::describe_machines(scenario, swarm, options.shards));
      return 0;
    }
    if (!options.index || !options.start)
      throw CLI::RequiresError("--machines", "--index and --start");
    if (*options.index >= swarm.machines.size()) {
      throw CLI::ValidationError(
          "--index", fmt::format("the list's machines are 0 to {}", swarm.machines.size() - 1));
    }
    swarm.index = *options.index;
    swarm = swarm::in_its_shard(swarm, options.shards);
  }
  if (options.start) swarm.start.emplace(scenario::from_seconds(*options.start));
  if (swarm.state_dir.empty()) swarm.state_dir = std::filesystem::temp_directory_path();
  static std::atomic<bool> interrupted = false;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    // Under nohup the last is ignored, and stays so.
    if (std::signal(signal, [](int) { interrupted = true; }) == SIG_IGN && signal == SIGHUP)
      std::signal(signal, SIG_IGN);
  }
  return check::publish(swarm::run_swarm(scenario, swarm, interrupted), options.files);
}

}  // namespace

void add_swarm_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SwarmOptions>();
  CLI::App& command =
      *app.add_subcommand("swarm", "Run a scenario's calls in real time, over real UDP");
  options->source.declare(command);
  command
      .add_option("--threads", options->swarm.threads,
                  "Threads that play peers; the same on every machine")
      ->transform(whole_number(1, kMostThreads));
  add_report_options(command, options->files);
  command
      .add_option("--state-dir", options->swarm.state_dir,
                  "Where the peers' state goes while they run")
      ->type_name("DIR");
  CLI::Option* machines =
      command
          .add_option("--machines", options->machines, "All machines, one HOST:PORT on each line")
          ->type_name("FILE");
  CLI::Option* shard =
      add_shard_option(command, options->swarm.shard.index, options->swarm.shard.count);
  command
      .add_option("--shards", options->shards,
                  "Cut that list into so many equal shards, each with its own servers")
      ->transform(whole_number(1, UINT16_MAX))
      ->needs(machines)
      ->excludes(shard);
  CLI::Option* crossing =
      command
          .add_option("--crossing-machines", options->crossing.machines,
                      "Only so many machines of a shard share calls; the rest keep theirs whole")
          ->transform(whole_number(2, UINT16_MAX))
          ->needs(machines);
  command
      .add_option("--crossing-share", options->crossing.share,
                  "The share of the calls, largest first, that those machines play")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1.0).description(""))
      ->needs(crossing);
  command.add_option("--calls", options->swarm.calls_file, "Write a record of each call here")
      ->type_name("FILE");
  command.add_option("--index", options->index, "This machine's place in that list, from 0")
      ->transform(whole_number(0, UINT32_MAX))
      ->needs(machines);
  command.add_option("--start", options->start, "When the first members join, in Unix seconds")
      ->check(CLI::Range(0.0, kLatestUnixTime).description(""))
      ->type_name("TIME");
  command
      .add_flag("--dedicated-servers", options->swarm.dedicated_servers,
                "The list's last machines each run a server, and play no peers")
      ->needs(machines);
  command.add_flag("--describe", options->describe, "Only list each machine's regions and load")
      ->needs(machines);
  command.callback([options, &exit_code] { exit_code = play(*options); });
}

}  // namespace lanternhall
