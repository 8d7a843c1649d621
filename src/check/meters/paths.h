#pragma once

#include <string>

#include "core/boundary/trace.h"

namespace lanternhall::check {

// The name under which a step counts in Results::paths, or nothing for a routine one.
std::string path_of(const Trace& step);

}  // namespace lanternhall::check
