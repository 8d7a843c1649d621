#pragma once

#include <algorithm>
#include <vector>

#include "core/base/ids.h"

namespace lanternhall {

// How the orders that a peer holds, but has not applied, change who may speak or who may share.
struct ForeseenLimit {
  std::vector<MemberId> barred;
  // A limit and its lifting have both been obeyed while they waited, and so far only the limit is
  // stored.
  std::vector<MemberId> freed;

  bool allows(MemberId member, bool ledger_allows) const {
    return ledger_allows ? std::ranges::count(barred, member) == 0
                         : std::ranges::count(freed, member) > 0;
  }
  friend bool operator==(const ForeseenLimit&, const ForeseenLimit&) = default;
};

}  // namespace lanternhall
