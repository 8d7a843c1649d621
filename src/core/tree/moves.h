#pragma once

#include <optional>
#include <vector>

#include "core/tree/handoff.h"
#include "core/tree/name_wait.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// So that a planned move never ends at an age from which the peer would climb back.
inline constexpr Duration kSlackKept = 50ms;

// Starts this peer's optional moves, one at a time, for the application or on the host's advice.
// It remembers which parents have lately failed a planned move.
class Moves {
 public:
  Moves(Surroundings& around, Upstream& upstream, Handoff& handoff, const Survey& survey)
      : around_(around), upstream_(upstream), handoff_(handoff), survey_(survey) {}

  void submit(const Request& request);
  void on(MemberId from, const Advice& advice);
  void on_swapped(const Attempt& attempt);
  void on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal);
  void tick();

  bool idle() const;
  bool failed_lately(MemberId candidate) const;
  bool reservation_failed(MemberId candidate) const;
  bool usable(MemberId candidate) const;
  // Whether this peer's subtree has time for a seat that audio takes `trip` to reach from the root.
  bool can_afford(const TreeMap& map, int trip) const;
  // For a move that can wait. Nobody, while the host is handing over.
  MemberId best_other_parent() const;

 private:
  struct Requested {
    RequestId id;
    MemberId named;  // kNobody for the best other parent
    Time give_up_at;
    bool begun = false;
  };
  struct Failure {
    MemberId candidate;
    Time at;
    bool reservation;  // of a slot for the next term, and not a move
  };

  void advance_request();
  MemberId best_seat() const;
  void start_requested();
  const char* passing_obstacle_to(MemberId target) const;
  void answer(const char* failure);

  Surroundings& around_;
  Upstream& upstream_;
  Handoff& handoff_;
  const Survey& survey_;
  NameWait name_wait_{around_};
  std::optional<Requested> requested_;
  std::vector<Failure> failures_;
  uint64_t advice_taken_ = 0;
  Time direct_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
