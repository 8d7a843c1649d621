#pragma once

#include <algorithm>

#include "support/story.h"

namespace lanternhall::story {

// Runs until that many members vote. The servers are a whole council from the start.
[[nodiscard]] inline bool council_forms(Story& call, size_t voters) {
  return call.stats(call.host()).council == CouncilPolicy::kServers ||
         call.run_until([&] { return call.voters().size() == voters; });
}

[[nodiscard]] inline bool council_is_servers_or(const Story& call, const Names& voters) {
  return call.stats(call.host()).council == CouncilPolicy::kServers ||
         std::ranges::is_permutation(call.voters(), voters);
}

// Those who neither host, vote nor deputise, if all have like links and joined in this order.
inline Names plain_guests(const Story& call, const Names& everyone) {
  if (call.voters().empty()) return {everyone.begin() + 5, everyone.end()};
  Names guests = everyone;
  std::erase_if(guests, [&](const std::string& name) { return call.stats(name).voter; });
  return guests;
}

// After this, nothing is acknowledged and nobody is elected, under either council.
inline void lose_council(Story& call, const Names& most_voters) {
  if (call.stats(call.host()).council == CouncilPolicy::kServers) {
    for (const size_t server : {0, 1}) call.set_server_up(server, false);
  }
  for (const std::string& name : most_voters) call.kill(name);
}

}  // namespace lanternhall::story
