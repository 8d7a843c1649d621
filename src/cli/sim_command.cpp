#include <fmt/format.h>

#include <memory>

#include "cli/commands.h"
#include "cli/fleet_options.h"
#include "scenario/file/parser.h"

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
  const size_t groups = scenario.groups.size();

  check::RunPlan plan = scenario::run_plan(scenario, "sim", options.scale);
  plan.replay = fmt::format("{} sim {} --seed {} --trace --call", program_word(),
                            shell_word(options.file), scenario.seed);
  const auto replay = [&](uint64_t number) {
    const scenario::CallId id = scenario::call_numbered(number, groups);
    return plan.replay + " " +
           shell_word(fmt::format("{}:{}", scenario.groups[id.group].name, id.index));
  };
  const std::vector<uint64_t> calls = options.call
                                          ? std::vector{sim::find_call(scenario, *options.call)}
                                          : sim::call_numbers(scenario);
  return options.fleet.run(plan, calls, replay, [&](uint64_t number) {
    const scenario::CallPlan call(scenario, scenario::call_numbered(number, groups));
    return sim::play_call(call, call.truth(), options.fleet.telling());
  });
}

}  // namespace

void add_sim_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SimOptions>();
  CLI::App* command = app.add_subcommand("sim", "Run a scenario's calls on virtual time");
  command->add_option("FILE", options->file, "The scenario")->required();
  command->add_option("--scale", options->scale, "Multiply every group's count");
  command->add_option("--seed", options->seed, "Use this seed instead of the file's");
  CLI::Option* call = command->add_option("--call", options->call, "Run only this call");
  call->type_name("GROUP:INDEX");
  options->fleet.declare(*command, call);
  command->callback([options, &exit_code] { exit_code = simulate(*options); });
}

}  // namespace lanternhall
