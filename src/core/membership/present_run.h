#pragma once

#include <optional>

#include "core/membership/ledger.h"

namespace lanternhall::control {

// A run whose unsaved lines may be shown, and the number of its lines that have been applied.
struct PresentRun {
  const Device* device = nullptr;
  uint64_t lines = 0;
};

// Accepts the run that the ledger lists. It also accepts a later run of a member who has not said
// goodbye, since that member may have restarted while no join could be stored. A run proves that it
// is later by having applied the listed run's join, which a replaced run never claims.
inline std::optional<PresentRun> present_run(const Ledger& ledger, const RunId& run,
                                             Position had_applied) {
  if (const Device* listed = ledger.present(run)) return PresentRun{listed, listed->lines};
  const Device* device = ledger.device(run.member);
  if (!device || device->boot == run.boot || had_applied < device->incarnation ||
      device->presence == Presence::kLeft || device->presence == Presence::kKicked) {
    return std::nullopt;
  }
  return PresentRun{device};
}

}  // namespace lanternhall::control
