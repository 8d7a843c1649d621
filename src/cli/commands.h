#pragma once

#include <CLI/CLI.hpp>

namespace lanternhall {

// Each function declares one subcommand, whose callback does the work and sets the exit code.
// An exception from a callback is printed as one line, and the program exits with 1.

}  // namespace lanternhall
