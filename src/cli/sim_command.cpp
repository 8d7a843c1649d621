#include <memory>

#include "cli/checks.h"
#include "cli/commands.h"
#include "cli/fleet_options.h"
#include "scenario/file/parser.h"
#include "sim/fleet/shell_word.h"

namespace lanternhall {
namespace {

struct SimOptions {
  std::filesystem::path file;
  double scale = 1;
  std::optional<uint64_t> seed;
  std::optional<std::string> call;
  FleetOptions fleet;
};

int simulate(const SimOptions& options) {
  scenario::Scenario scenario = scenario::load(options.file);
  scenario::scale(scenario, options.scale);
  scenario.seed = options.seed.value_or(scenario.seed);
  const std::string command = program_word() + " sim " + sim::shell_word(options.file);
  sim::Fleet fleet = sim::scenario_fleet(scenario, options.scale, command, options.fleet.telling());
  if (options.call) fleet.calls = {sim::find_call(scenario, *options.call)};
  return options.fleet.run(std::move(fleet));
}

}  // namespace

void add_sim_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SimOptions>();
  CLI::App* command = app.add_subcommand("sim", "Run a scenario's calls on virtual time");
  command->add_option("FILE", options->file, "The scenario")->required();
  command->add_option("--scale", options->scale, "Multiply every group's count");
  command->add_option("--seed", options->seed, "Use this seed instead of the file's")
      ->transform(whole_number(0, INT64_MAX));
  CLI::Option* call = command->add_option("--call", options->call, "Run only this call");
  call->type_name("GROUP:INDEX");
  options->fleet.declare(*command, call);
  command->callback([options, &exit_code] { exit_code = simulate(*options); });
}

}  // namespace lanternhall
