#pragma once

#include <algorithm>

#include "check/base/call_state.h"

namespace lanternhall::check {

// One authorization, as one of its ends sees it.
struct Edge {
  MemberId other = kNobody;
  Generation generation;
  friend auto operator<=>(const Edge&, const Edge&) = default;
};

// When a lease that begins now is surely over, on a clock as slow as the promises allow.
inline Time end_of_lease(Time now, Duration lease) { return now + lease + lease / 99; }

inline std::string text_of(const Generation& generation) {
  return fmt::format("{}.{}", generation.incarnation, generation.counter);
}

inline std::string text_of(const Epoch& epoch) {
  return fmt::format("{}.{}.{}", epoch.term, epoch.count, epoch.run);
}

inline std::string describe(const CallState& call, const Edge& edge) {
  if (edge.other == kNobody) return "nobody";
  return fmt::format("{} (generation {})", call.name_of(call.node_of(edge.other)),
                     text_of(edge.generation));
}

}  // namespace lanternhall::check
