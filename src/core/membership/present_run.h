#pragma once

#include <optional>

#include "core/membership/ledger.h"

namespace lanternhall::control {

// A run whose lines count while they wait, and how many of them have been applied.
struct PresentRun {
  const Account* account = nullptr;
  uint64_t lines = 0;
};

// That is the run which the ledger lists, or a later one of a member who has not said goodbye: it
// may have restarted when no join could be stored. A run shows that it is later by having applied
// the listed run's join, which no replaced run signs for.
inline std::optional<PresentRun> present_run(const Ledger& ledger, const Seat& run,
                                             Position had_applied) {
  if (const Account* listed = ledger.present(run)) return PresentRun{listed, listed->lines};
  const Account* account = ledger.account(run.member);
  if (!account || account->boot == run.boot || had_applied < account->incarnation ||
      account->presence == Presence::kLeft || account->presence == Presence::kKicked) {
    return std::nullopt;
  }
  return PresentRun{account};
}

}  // namespace lanternhall::control
