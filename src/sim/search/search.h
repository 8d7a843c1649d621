#pragma once

#include "sim/fleet/scenario_run.h"

namespace lanternhall::sim {

// In a search's report, each kind of fault is one event.
check::RunPlan search_plan(uint64_t seed);

// Draws the scenario of one call, plays it, heals it and demands that it converge.
CallOutcome play_drawn_call(uint64_t seed, uint64_t number, Telling telling = Telling::kSilent);

}  // namespace lanternhall::sim
