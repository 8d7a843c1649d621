#pragma once

#include <map>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Decides when this peer misses the host, and when its turn to stand at the keeper comes. The root
// goes first, then the host's deputies, then the rest. It also counts the members who miss the host
// too, since a host gives way only to a larger part of the call.
class Turns {
 public:
  // Time for whoever is ahead to win and be heard. A needless ballot costs only a probe of the
  // host.
  static constexpr Duration kTurn = 500ms;
  // A host hears from a lone keeper every second. One that has not for this long may be cut off
  // from it.
  static constexpr Duration kUnableFor = 2500ms;
  // Most who join have been shown the host by then.
  static constexpr Duration kLookAfter = 700ms;

  explicit Turns(Replica& replica) : replica_(replica) {}

  // Another member misses the host.
  void on_suspicion(const Contact& from, const Suspicion& suspicion);
  // A member has named a leader, which this peer may not have reached yet.
  void on_leader_named() { leader_named_at_ = replica_.now(); }
  // The tree has given up the host as its root, perhaps for a silence of that length.
  void on_host_lost_root(MemberId new_root, Duration silence_limit);
  // The silence that the tree bears in a parent.
  void set_silence_limit(Duration limit);
  // Notes a change of leader. True while that leader is heard and of use.
  bool review_leader();
  void ask_for_support();

  Time own_turn() const;
  // It will stand, or has. One that is leaving would only take votes from it, and take them along.
  bool hears_a_new_root() const;
  // Each earlier root since the last host may have had votes. A slow server takes long to say so.
  Term first_free_term() const;
  Time leader_named_at() const { return leader_named_at_; }
  uint32_t supporters() const;
  // For so long, the call's bursts of loss or a sudden delay may hide a living host.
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
