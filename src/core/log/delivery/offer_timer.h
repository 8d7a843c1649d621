#pragma once

#include "core/log/replica/replica.h"

namespace lanternhall::control {

// Decides when unanswered requests are offered to the leader again, and whether they go directly or
// through the tree.
class OfferTimer {
 public:
  static constexpr Duration kFastestRepeat = 40ms;
  static constexpr Duration kSlowestRepeat = 500ms;

  explicit OfferTimer(const Replica& replica) : replica_(replica) {}

  // Call this when a request has been answered, or when the first one begins to wait.
  void restart() { unanswered_since_ = replica_.now(); }
  void on_log_moved() { log_moved_at_ = replica_.now(); }
  Time unanswered_since() const { return unanswered_since_; }
  // Other members' entries have been applied while this peer's requests were waiting.
  bool is_passed_over() const { return log_moved_at_ > unanswered_since_; }

  bool has_receiver() const {
    return replica_.attendance.has_joined() &&
           (replica_.leader.id() != kNobody || replica_.tree.parent() != kNobody);
  }
  bool has_new_leader() const { return offered_to_ != leadership(); }
  Time repeat_at() const { return repeat_at_; }
  void repeat_at(Time time) { repeat_at_ = time; }

  // The next offer follows after half a round trip, or after `least`. Repeats then grow rarer.
  void on_offer(Duration least = {}) {
    const Duration trip = replica_.leader.is_self()
                              ? Duration{}
                              : std::max(least, replica_.post.round_trip(replica_.leader.id()) / 2);
    const Duration pause = std::max(trip, (replica_.now() - unanswered_since_) / 8);
    repeat_at_ = replica_.now() + std::clamp(pause, kFastestRepeat, kSlowestRepeat);
    offered_to_ = leadership();
    ++offers_;
  }

  // If the leader may be unable to hear this peer, every second offer goes through the tree. While
  // the log keeps growing, a request is probably just waiting for its turn, so no detour is needed.
  bool wants_detour() const {
    const Time now = replica_.now();
    const bool is_stuck = now - std::max(unanswered_since_, log_moved_at_) >= kDetourAfter;
    return (is_stuck || now - replica_.leader.unheard_at() < kUnheardFor) && offers_ % 2 == 1;
  }

 private:
  static constexpr Duration kDetourAfter = 1s;
  static constexpr Duration kUnheardFor = 3s;

  std::pair<Term, MemberId> leadership() const {
    return {replica_.store.term(), replica_.leader.id()};
  }

  const Replica& replica_;
  std::pair<Term, MemberId> offered_to_;
  uint64_t offers_ = 0;
  Time unanswered_since_ = kLongAgo;
  Time log_moved_at_ = kLongAgo;
  Time repeat_at_ = kLongAgo;
};

}  // namespace lanternhall::control
