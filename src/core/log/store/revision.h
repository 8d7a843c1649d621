#pragma once

#include <cstdint>

namespace lanternhall::control {

// Counts changes to what the log shows the rest of the peer.
class Revision {
 public:
  uint64_t number() const { return number_; }
  void raise() { ++number_; }

 private:
  uint64_t number_ = 0;
};

}  // namespace lanternhall::control
