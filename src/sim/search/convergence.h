#pragma once

#include <string>

#include "sim/simulated_call.h"

namespace lanternhall::sim {

inline constexpr Duration kTimeToConverge = 30s;

// Brings back everyone who was not kicked, and runs until the call is whole: one host, everyone
// connected in its tree and hearing media, every request answered, and a new chat applied by all.
// Returns what is still wrong after kTimeToConverge, as "kind: detail", or nothing.
// `endings` counts how it went, with any reason why less was demanded.
std::optional<std::string> demand_convergence(SimulatedCall& call, check::Results& endings);

}  // namespace lanternhall::sim
