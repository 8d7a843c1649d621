#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Remembers when each member's last mute ended, by this peer's clock. A member may send nothing
// that it captured before that time. A member that was away applies its unmute late, so the others
// tell it the real time.
class UnmuteTimes {
 public:
  explicit UnmuteTimes(Replica& replica) : replica_(replica) {}

  // Call this after an entry that may have ended mutes. `was_held` says that the state folder had
  // the entry before this run began.
  void on_applied(std::span<const MemberId> were_silenced, bool was_held);
  void tell(MemberId member);
  void on_unmuted(const Unmuted& unmuted);
  Time own() const;

 private:
  struct Unmute {
    Position position = 0;
    Time at = kLongAgo;  // the unmute had been ordered by this time
  };

  Unmute last_unmute(MemberId member) const;

  Replica& replica_;
  std::map<MemberId, Unmute> last_;
  Unmute told_;  // this member's own unmute, as another member reported it
};

}  // namespace lanternhall::control
