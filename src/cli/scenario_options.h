#pragma once

#include "cli/checks.h"
#include "cli/council_option.h"
#include "scenario/file/parser.h"

namespace lanternhall {

// What `sim` and `swarm` are told to play.
struct ScenarioOptions {
  std::filesystem::path file;
  double scale = 1;
  std::optional<uint64_t> seed;
  bool untold = false;
  std::optional<uint32_t> turn_regions;  // only `sim` has pages, and so this option
  CouncilOption council;

  void declare(CLI::App& command) {
    command.add_option("FILE", file, "The scenario")->required();
    command.add_option("--scale", scale, "Multiply every group's count");
    command.add_option("--seed", seed, "Use this seed instead of the file's")
        ->transform(whole_number(0, INT64_MAX));
    command.add_flag("--untold", untold, "Tell no peer its region or uplink, as with told = []");
    council.declare(command, "Who stores each call's events, in place of the file's `council`");
  }

  scenario::Scenario load() const {
    scenario::Scenario scenario = scenario::load(file);
    scenario::scale(scenario, scale);
    scenario.seed = seed.value_or(scenario.seed);
    if (untold) scenario::leave_untold(scenario);
    if (turn_regions) scenario::set_turn_regions(scenario, *turn_regions);
    if (council.given) scenario::set_council(scenario, *council.given);
    return scenario;
  }
};

}  // namespace lanternhall
