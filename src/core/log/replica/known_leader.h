#pragma once

#include <algorithm>

#include "core/boundary/context.h"

namespace lanternhall::control {

inline constexpr Duration kHeartbeatInterval = 100ms;  // from the leader to each voter
// How long voters wait for a silent host, unless the tree gives it up first. This is longer than
// ordinary stalls and bursts of loss. No promise depends on it.
inline constexpr Duration kPatience = 800ms;
// The same for a member without a seat.
inline constexpr Duration kIdlePatience = 4s;

// Who leads the store's term, and how long this peer will wait to hear from a leader.
class KnownLeader {
 public:
  KnownLeader(const Context& context, MemberId self)
      : context_(context), self_(self), suspect_at_(context.now) {}

  MemberId id() const { return id_; }  // or kNobody
  bool is_self() const { return id_ == self_; }
  bool is_heard() const { return id_ != kNobody && context_.now < suspect_at_; }
  // The last leader sent this peer every heartbeat.
  bool is_close() const { return close_; }
  Time heard_at() const { return heard_at_; }
  Time suspect_at() const { return suspect_at_; }
  // When it last said that it does not hear this peer.
  Time unheard_at() const { return unheard_at_; }

  void on_heard(MemberId leader, bool close) {
    id_ = leader;
    close_ = close;
    heard_at_ = context_.now;
    suspect_after(close ? kPatience : kIdlePatience);
  }
  void on_unheard() { unheard_at_ = context_.now; }
  void become_self() {
    id_ = self_;
    suspect_at_ = kNever;
  }
  void forget() { id_ = kNobody; }
  void suspect_after(Duration wait) { suspect_at_ = context_.now + wait; }
  void suspect_no_later_than(Time time) { suspect_at_ = std::min(suspect_at_, time); }

 private:
  const Context& context_;
  const MemberId self_;
  MemberId id_ = kNobody;
  bool close_ = false;
  Time suspect_at_;
  Time heard_at_ = kLongAgo;
  Time unheard_at_ = kLongAgo;
};

}  // namespace lanternhall::control
