#pragma once

#include "core/log/raft/replica.h"

namespace lanternhall::control {

// Notices that this run has had neither an able host nor any other member for as long as ends a
// meeting, as under a shut lid or with no network. The keeper's word alone would not do: it also
// hears no host while it is down itself, and the meeting then goes on without it.
class Solitude {
 public:
  explicit Solitude(const Replica& replica) : replica_(replica), since_(replica.now()) {}

  // True each time that so long has passed. What a sleeper hears as it wakes comes too late.
  bool outlasts_meeting() {
    const Time now = replica_.now();
    if (now - since_ >= keeper::kMeetingEndsAfter) {
      since_ = outlasted_at_ = now;
      return true;
    }
    since_ = std::max(since_, replica_.host.able_at());
    if (now - since_ < kHostIsGoneAfter) return false;
    for (const Member& member : replica_.ledger().roster().members()) {
      const Contact* contact = replica_.transport.find(member.id);
      if (contact && member.id != replica_.id()) since_ = std::max(since_, contact->last_heard);
    }
    return false;
  }

  // Until it has had a host for a while again. The first word of one may have lain in its socket.
  bool may_have_missed_the_end() const {
    return replica_.host.able_at() < outlasted_at_ + kHostIsGoneAfter;
  }
  bool is_meeting() const { return replica_.attendance.has_joined() && !may_have_missed_the_end(); }

 private:
  const Replica& replica_;
  Time since_;
  Time outlasted_at_ = kLongAgo;
};

}  // namespace lanternhall::control
