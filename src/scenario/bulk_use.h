#pragma once

#include <cmath>

#include "check/base/results.h"

namespace lanternhall::scenario {

// What a bulk flow got, and what its link could have carried meanwhile.
struct BulkUse {
  double bytes = 0;
  double capacity_bytes = 0;

  void add_to(check::EventResults& event) const {
    event.bulk_bytes += std::llround(bytes);
    event.bulk_capacity_bytes += std::llround(capacity_bytes);
  }
};

}  // namespace lanternhall::scenario
