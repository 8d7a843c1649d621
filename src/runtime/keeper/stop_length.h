#pragma once

#include <string>

#include "core/base/time.h"

// The length of a stop as the operator reads and writes it, such as 40d, 90m or 2d5h30m.
namespace lanternhall::keeper {

// In whole minutes, rounded down.
std::string stop_length_text(Duration length);
// Throws std::runtime_error, naming the cause.
Duration parse_stop_length(std::string_view text);

}  // namespace lanternhall::keeper
