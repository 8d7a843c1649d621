#pragma once

#include <filesystem>
#include <vector>

#include "core/base/address.h"

namespace lanternhall::swarm {

// A machine's position in the list that all of them are given.
using MachineIndex = uint32_t;

// One HOST:PORT on each line. Blank lines and # comments are skipped. Throws std::runtime_error,
// naming the file, the line and the cause.
std::vector<Address> read_machine_list(const std::filesystem::path& file);

}  // namespace lanternhall::swarm
