#pragma once

#include <string_view>

namespace lanternhall {

// After a JoinRefused for this reason, the next run must start without the stored log.
inline constexpr std::string_view kCallHasForked =
    "the call has forked: it has gone on without events that are stored here. Nothing was "
    "deleted. Join again to set those aside, and take part in the call as it is now";

}  // namespace lanternhall
