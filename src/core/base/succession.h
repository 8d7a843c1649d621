#pragma once

#include <cstdint>

namespace lanternhall {

// Where the log puts a run among those of its member, earliest first. One that it does not know
// has joined since.
enum class Succession : uint8_t { kReplaced, kPresent, kUnknown };

}  // namespace lanternhall
