#pragma once

#include "sim/search/random_scenario.h"
#include "sim/simulated_call.h"

namespace lanternhall::sim {

// A scenario file of one small call with no events.
std::string small_call_scenario(uint64_t seed, CouncilPolicy council, int servers, Clients clients);
// Draws such a file, for play_meetings() to go on from.
std::string meetings_scenario(uint64_t seed, std::optional<CouncilPolicy> council, Clients clients);

// Steers that call for the ends of meetings: orders to end, long sleeps and outages, restarted
// servers and late strangers. It knows what it did, and so where each boundary must fall. Returns
// the first thing that went wrong, as "kind: detail". `paths` counts the episodes.
std::optional<std::string> play_meetings(SimulatedCall& call, uint64_t seed, check::Results& paths);

}  // namespace lanternhall::sim
