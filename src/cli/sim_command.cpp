#include <memory>

#include "cli/commands.h"
#include "cli/fleet_options.h"
#include "cli/scenario_options.h"
#include "sim/fleet/shell_word.h"

namespace lanternhall {
namespace {

struct SimOptions {
  ScenarioOptions source;
  std::optional<std::string> call;
  FleetOptions fleet;
};

int simulate(const SimOptions& options) {
  const scenario::Scenario scenario = options.source.load();
  const std::optional<uint32_t>& regions = options.source.turn_regions;
  const std::string command = program_word() + " sim " + sim::shell_word(options.source.file) +
                              (options.source.untold ? " --untold" : "") +
                              (regions ? " --turn-regions " + std::to_string(*regions) : "") +
                              options.source.council.words();
  sim::Fleet fleet =
      sim::scenario_fleet(scenario, options.source.scale, command, options.fleet.telling());
  if (options.call) fleet.calls = {sim::find_call(scenario, *options.call)};
  return options.fleet.run(std::move(fleet));
}

}  // namespace

void add_sim_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SimOptions>();
  CLI::App* command = app.add_subcommand("sim", "Run a scenario's calls on virtual time");
  options->source.declare(*command);
  command
      ->add_option("--turn-regions", options->source.turn_regions,
                   "How many regions have a TURN server, in place of the file's `turn_regions`")
      ->transform(whole_number(1, scenario::kMostTurnServers));
  CLI::Option* call = command->add_option("--call", options->call, "Run only this call");
  call->type_name("GROUP:INDEX");
  options->fleet.declare(*command, call);
  command->callback([options, &exit_code] { exit_code = simulate(*options); });
}

}  // namespace lanternhall
