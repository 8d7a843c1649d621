#pragma once

#include "support/story.h"

namespace lanternhall::story {

// Whoever hosts leaves, until one is present.
inline void leave_host_by_host(Story& call, Names& present, Duration apart) {
  while (present.size() > 1) {
    const std::string host = call.stats(present.back()).host.value_or("");
    const std::string leaver = std::ranges::count(present, host) > 0 ? host : present.front();
    std::erase(present, leaver);
    call.leave(leaver);
    call.run_for(apart);
  }
}

}  // namespace lanternhall::story
