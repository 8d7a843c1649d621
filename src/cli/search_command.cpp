#include <fmt/format.h>

#include <memory>
#include <numeric>

#include "cli/commands.h"
#include "cli/fleet_options.h"
#include "sim/search/search.h"

namespace lanternhall {
namespace {

struct SearchOptions {
  uint64_t seed = 1;
  uint32_t calls = 1000;
  std::optional<uint32_t> call;
  FleetOptions fleet;
};

int search(const SearchOptions& options) {
  check::RunPlan plan = sim::search_plan(options.seed);
  plan.replay = fmt::format("{} search --seed {} --trace --call", program_word(), options.seed);
  std::vector<uint64_t> calls(options.call ? 1 : options.calls);
  std::iota(calls.begin(), calls.end(), options.call.value_or(0));
  return options.fleet.run(
      plan, calls, [&](uint64_t number) { return fmt::format("{} {}", plan.replay, number); },
      [&](uint64_t number) {
        return sim::play_drawn_call(options.seed, number, options.fleet.telling());
      });
}

}  // namespace

void add_search_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SearchOptions>();
  CLI::App* command =
      app.add_subcommand("search", "Fault randomly drawn calls, heal them and demand convergence");
  command->add_option("--seed", options->seed, "Draws every call")->capture_default_str();
  command->add_option("--calls", options->calls, "How many calls")
      ->capture_default_str()
      ->check(CLI::Range(1, 100'000'000));
  CLI::Option* call = command->add_option("--call", options->call, "Run only this call");
  options->fleet.declare(*command, call);
  command->callback([options, &exit_code] { exit_code = search(*options); });
}

}  // namespace lanternhall
