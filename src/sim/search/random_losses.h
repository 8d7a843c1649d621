#pragma once

#include "sim/search/random_scenario.h"
#include "sim/simulated_call.h"

namespace lanternhall::sim {

// A scenario file of one small call at a lone server, for play_losses() to go on from.
std::string losses_scenario(uint64_t seed, Clients clients);

// Holds meetings that some members miss, lets the server lose the call, and has it reopened. The
// holders come one by one, and may stall, leave halfway or have lost their folders. A demoted
// moderator may try first. The checker sees to it that nothing is lost without force, and this
// demands that no force is needed once every folder is there. Returns the first thing that went
// wrong, as "kind: detail". `paths` counts the mishaps.
std::optional<std::string> play_losses(SimulatedCall& call, uint64_t seed, check::Results& paths);

}  // namespace lanternhall::sim
