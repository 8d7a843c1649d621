#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// A limit on speech switches a guest's devices off when the gate follows the ledger. A member that
// was cut off or down applies the limit and its lifting in one step, so the gate never sees it.
// This class then switches them off.
class UnseenLimit {
 public:
  // Call this after each entry.
  void follow(Replica& replica);

 private:
  std::optional<MicrophoneMuted> limit_;  // while this member is on the roster and may not speak
};

}  // namespace lanternhall::control
