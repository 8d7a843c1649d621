#pragma once

#include <cstdint>

namespace lanternhall {

// Where the log places a run among the runs of its member, from the earliest to the latest. A run
// that the log does not know has joined since.
enum class Succession : uint8_t { kReplaced, kPresent, kUnknown };

}  // namespace lanternhall
