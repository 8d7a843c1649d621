#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Switches this member's devices off for the two silences that nothing else tells it of.
//
// A limit on speech does that when the gate follows the ledger. But a member that was cut off or
// down applies the limit and its lifting in one step, so the gate never sees it. A mute does it
// with its event. But a device that inherits a mute from its name or account gets no such event.
class UnseenLimit {
 public:
  // Call this after each entry. `was_foretold`: the gate has followed a limit while that waited.
  void follow(Replica& replica, bool was_foretold);

 private:
  void follow_mute(Replica& replica);
  void follow_limit(Replica& replica, bool was_foretold);

  bool is_muted_ = false;
  std::optional<MicrophoneMuted> limit_;  // while this member is on the roster and may not speak
};

}  // namespace lanternhall::control
