#pragma once

#include <functional>
#include <span>

#include "check/report.h"
#include "sim/fleet/rankings.h"

namespace lanternhall::sim {

struct CallOutcome {
  check::Results results;
  uint64_t datagrams = 0;
  // Failures that the checker has no name for, as "kind: detail".
  std::vector<std::string> faults;
};

struct FleetOutcome {
  check::Run run;
  uint64_t datagrams = 0;
  uint64_t faulty_calls = 0;
  Rankings faults;
  Rankings worst;
};

// Plays each numbered call on one of `threads` threads. The outcome does not depend on which.
FleetOutcome run_fleet(const check::RunPlan& plan, std::span<const uint64_t> calls,
                       unsigned threads, const ReplayCommand& replay,
                       const std::function<CallOutcome(uint64_t call)>& play);

}  // namespace lanternhall::sim
