#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "core/boundary/council_policy.h"

namespace lanternhall::sim {

enum class Clients : uint8_t { kPrograms, kWithPages };

// A scenario file of one call, all of it drawn from the seed: its size, links, NATs, clocks, disks
// and a tangle of faults. Every fault that has an end has ended by the end of the measured time.
std::string random_scenario(uint64_t seed, std::optional<CouncilPolicy> council = {},
                            Clients clients = Clients::kPrograms);

}  // namespace lanternhall::sim
