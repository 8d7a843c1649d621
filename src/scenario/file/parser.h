#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "scenario/scenario.h"

namespace lanternhall::scenario {

// Both throw std::runtime_error, with a message that names the file, the line and the key.
Scenario load(const std::filesystem::path& file);
Scenario parse(std::string_view toml, const std::string& file_name);

// As `told = []`. The name says so, which keeps its reports and shares apart from the file's own.
void leave_untold(Scenario& scenario);
// As the `council` key, and likewise marked in the name.
void set_council(Scenario& scenario, CouncilPolicy council);
// As the `turn_regions` key, and likewise. Throws std::runtime_error if the scenario has no TURN.
void set_turn_regions(Scenario& scenario, uint32_t regions);
// Multiplies every group's count. A group that had calls keeps at least one.
void scale(Scenario& scenario, double factor);

}  // namespace lanternhall::scenario
