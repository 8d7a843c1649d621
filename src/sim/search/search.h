#pragma once

#include "sim/fleet/scenario_run.h"
#include "sim/search/random_scenario.h"

namespace lanternhall::sim {

// A tangle of short faults within one meeting, a few meetings with long faults between them, or a
// server that loses the call.
enum class Family : uint8_t { kFaults, kMeetings, kLosses };

// Calls that each draw their own scenario, play it, heal, and must then converge. In the report,
// each kind of fault is one event. `command` is how a user would start a search. With no
// `council`, each call draws its own.
Fleet search_fleet(uint64_t seed, uint64_t calls, std::string_view command,
                   Telling telling = Telling::kSilent, std::optional<CouncilPolicy> council = {},
                   Clients clients = Clients::kPrograms, Family family = Family::kFaults);

}  // namespace lanternhall::sim
