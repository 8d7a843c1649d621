#pragma once

#include <map>

#include "check/rules/edge.h"
#include "core/boundary/trace.h"

namespace lanternhall::check {

// Follows the child's side of each edge through the trace, and reports the violations
// `two_parents`, `stale_forward`, `loop` and `revived`.
class TreeRules {
 public:
  explicit TreeRules(CallState& call) : call_(call) {}

  void add_seat() { seats_.emplace_back(); }
  void on_stopped(Seat seat);
  // Returns whether the step changed a peer's parent. Its first in a run is no change.
  bool on_trace(Seat seat, const Trace& step);

 private:
  struct RunState {
    Edge active;
    Generation newest_admitted;
    Epoch newest_epoch;
    Seat last_parent = kNoSeat;     // itself, after being the root
    std::map<Edge, Time> attempts;  // with the end of each one's lease
    std::map<Seat, Time> left_at;
  };
  struct SeatState {
    RunState run;
    Generation newest_begun;
    Generation newest_swapped;
  };

  void begin_attempt(Seat seat, const Edge& edge, Duration lease);
  bool require_open(Seat seat, const Edge& edge, std::string_view deed);
  bool swap(Seat seat, const Edge& edge, bool rollback);
  void drop_parent(Seat seat);
  void admit(Seat seat, const Edge& edge, const Epoch& epoch);

  CallState& call_;
  std::vector<SeatState> seats_;
};

}  // namespace lanternhall::check
