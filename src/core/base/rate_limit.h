#pragma once

#include "core/base/time.h"

namespace lanternhall {

// A token bucket whose tokens are time: each use costs some, and at most `burst` is saved up.
class RateLimit {
 public:
  bool take(Time now, Duration cost, Duration burst) {
    if (now < ready_at()) return false;
    spent_until_ = std::max(spent_until_, now - burst) + cost;
    return true;
  }
  Time ready_at() const { return spent_until_; }

 private:
  Time spent_until_ = kLongAgo;
};

}  // namespace lanternhall
