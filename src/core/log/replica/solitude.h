#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Notices that this run has had neither an able host nor any other member for as long as ends a
// meeting, as under a shut lid or with no network. The keeper's word alone would not do: it also
// hears no host while it is down itself, and the meeting then goes on without it.
class Solitude {
 public:
  explicit Solitude(const Replica& replica)
      : replica_(replica), since_(replica.now()), polled_at_(since_) {}

  // True each time that so long has passed. What a sleeper hears as it wakes comes too late.
  bool outlasts_meeting() {
    const Time now = replica_.now();
    leap_ = now - std::exchange(polled_at_, now);
    if (leap_ >= keeper::kMeetingEndsAfter) woke_at_ = now;
    if (const keeper::Client* client = replica_.keeper.client();
        client && !replica_.attendance.has_joined() &&
        client->view().standing == keeper::Standing::kAdmitted &&
        client->view().host_silence >= keeper::kMeetingEndsAfter) {
      vacant_at_ = now;
    }
    if (now - since_ >= keeper::kMeetingEndsAfter) {
      since_ = outlasted_at_ = now;
      return true;
    }
    since_ = std::max(since_, replica_.host.able_at());
    if (now - since_ < kHostIsGoneAfter) return false;
    for (const Member& member : replica_.ledger().roster().members()) {
      const Contact* contact = replica_.transport.find(member.id);
      if (contact && member.id != replica_.id() &&
          contact->last_heard >= replica_.context.thawed_at)
        since_ = std::max(since_, contact->last_heard);
    }
    return false;
  }

  // A host has just let it in, so what went before says nothing of this meeting.
  void on_joined() { outlasted_at_ = kLongAgo; }

  // Its last leap was no absence. See Waking.
  void on_going_on() { outlasted_at_ = woke_at_ = kLongAgo; }

  // Since it was asked before.
  Duration leap() const { return leap_; }
  Time woke_at() const { return woke_at_; }
  Time outlasted_at() const { return outlasted_at_; }
  // It can vouch that its meeting has gone on.
  bool is_meeting() const {
    return replica_.attendance.has_attended() && has_had_host_since(outlasted_at_);
  }
  // For the winner of an election, at a keeper that has heard no host for `vacancy`. A member who
  // was there all along is not to blame for servers that were not.
  bool finds_meeting_over(Duration vacancy, Duration uptime) const {
    const bool sat_through_outage = replica_.attendance.has_joined() &&
                                    has_had_host_since(woke_at_) &&
                                    uptime < keeper::kMeetingEndsAfter && vacancy < 24h;
    // A rival who won just before may have been heard, and then outbid before its mark was stored.
    const bool is_vacant =
        vacancy >= keeper::kMeetingEndsAfter || replica_.now() - vacant_at_ < kPatience;
    return !is_meeting() && !sat_through_outage && is_vacant;
  }

 private:
  // The first word of one may have lain in its socket.
  bool has_had_host_since(Time time) const {
    return time == kLongAgo || replica_.host.current_at() >= time + kHostIsGoneAfter;
  }

  const Replica& replica_;
  Time since_;
  Time polled_at_;
  Duration leap_{};
  Time woke_at_ = kLongAgo;
  Time vacant_at_ = kLongAgo;  // the keeper last said so
  Time outlasted_at_ = kLongAgo;
};

}  // namespace lanternhall::control
