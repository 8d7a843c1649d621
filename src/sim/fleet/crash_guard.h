#pragma once

#include <functional>
#include <optional>
#include <string>

namespace lanternhall::sim {

// Runs one call. An exception or a broken invariant ends only that call, and is returned as
// "kind: detail"; after the latter its memory is leaked. Any other crash ends the program, which
// first prints `replay`.
std::optional<std::string> guard_against_crash(const std::string& replay,
                                               const std::function<void()>& play);

}  // namespace lanternhall::sim
