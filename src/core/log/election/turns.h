#pragma once

#include <map>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Decides when this peer misses the host, and when its turn to stand at the keeper comes. The root
// goes first, then the host's deputies, then the rest. It also counts the members who miss the host
// too, since a host gives way only to a larger part of the call.
class Turns {
 public:
  // The time for a member that is ahead in the order to win and be heard. It can be short, because
  // a needless ballot costs only a probe of the host.
  static constexpr Duration kTurn = 500ms;
  // A host hears from a lone keeper every second. One that has not for this long may be cut off
  // from it.
  static constexpr Duration kUnableFor = 2500ms;
  // By this time, most newcomers have been told who the host is.
  static constexpr Duration kLookAfter = 700ms;

  explicit Turns(Replica& replica) : replica_(replica) {}

  // Another member misses the host.
  void on_suspicion(const Contact& from, const Suspicion& suspicion);
  // A member has named a leader, which this peer may not have reached yet.
  void on_leader_named() { leader_named_at_ = replica_.now(); }
  // The tree no longer has the host as its root, perhaps because it was silent for that long.
  void on_host_lost_root(MemberId new_root, Duration silence_limit);
  // Sets how long a silence the tree tolerates from a parent.
  void set_silence_limit(Duration limit);
  // Notes any change of leader. Returns true while that leader is heard and is able to host.
  bool review_leader();
  void ask_for_support();

  Time own_turn() const;
  // It will stand, or has. One that is leaving would only take votes from it, and take them along.
  bool hears_a_new_root() const;
  // Each earlier root since the last host may have had votes. A slow server takes long to say so.
  Term first_free_term() const;
  Time leader_named_at() const { return leader_named_at_; }
  uint32_t supporters() const;
  // For how long a burst of loss or a sudden delay could hide a host that is still alive.
  Duration patience_with_host() const;

 private:
  Time missed_since() const;

  Replica& replica_;
  std::map<MemberId, Time> supporters_;
  std::pair<Term, MemberId> followed_;
  Time following_since_ = kLongAgo;
  uint64_t roots_then_ = 0;  // when the host was last heard as the root
  Time leader_named_at_ = kLongAgo;
  Duration longest_burst_{};
};

}  // namespace lanternhall::control
