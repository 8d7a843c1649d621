#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// When each member's last mute ended, by this peer's clock. Nothing that a member captured before
// then may be sent. A member who was away applies its unmute late, so others tell it the true time.
class UnmuteTimes {
 public:
  explicit UnmuteTimes(Replica& replica) : replica_(replica) {}

  // After an entry that may have ended mutes. `was_held`: the folder had it before this run began.
  void on_applied(std::span<const MemberId> were_silenced, bool was_held);
  void tell(MemberId member);
  void on_unmuted(const Unmuted& unmuted);
  Time own() const;

 private:
  struct Unmute {
    Position position = 0;
    Time at = kLongAgo;  // it had been ordered by then
  };

  Unmute last_unmute(MemberId member) const;

  Replica& replica_;
  std::map<MemberId, Unmute> last_;
  Unmute told_;  // this member's own, by another
};

}  // namespace lanternhall::control
