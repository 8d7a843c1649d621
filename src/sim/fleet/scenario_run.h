#pragma once

#include <string_view>

#include "sim/fleet/fleet.h"
#include "sim/simulated_call.h"

namespace lanternhall::sim {

enum class Telling : uint8_t { kSilent, kSteps, kPackets };

// Runs a call in place of SimulatedCall::run_out. Returns any fault that it finds.
using Conductor = std::function<std::optional<std::string>(SimulatedCall& call)>;

// Plays one call to its end. Unless it is silent, it prints its transcript.
CallOutcome play_call(const scenario::CallPlan& plan, Telling telling = Telling::kSilent,
                      const Conductor& conduct = {});

// All the scenario's calls, with the groups mixed evenly. `command` is how a user would run the
// file.
Fleet scenario_fleet(const scenario::Scenario& scenario, double scale, std::string_view command,
                     Telling telling = Telling::kSilent);

// Reads "GROUP:INDEX" or a call's number. Throws std::runtime_error if it is neither.
uint64_t find_call(const scenario::Scenario& scenario, std::string_view text);

}  // namespace lanternhall::sim
