#pragma once

#include <optional>

#include "core/tree/planning/planner.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// The time allowed for the children's moves, including their easing. A peer that is leaving is gone
// two seconds after it says so.
inline constexpr Duration kTimeForMoves = 3 * media::kPlayable;

// Gives up this peer's place in the tree, when it is a relay that is leaving or a root whose
// successor has taken over. It plans the tree without this peer, and sends each child to its new
// parent while the feed goes on.
class Departure {
 public:
  Departure(Surroundings& around, const Upstream& upstream, Slots& slots, const Survey& survey)
      : around_(around), upstream_(upstream), slots_(slots), survey_(survey) {}

  // `retiring` says that this peer is leaving, or is about to sleep or to be kicked. `successor` is
  // the member that has taken over from this root, or kNobody.
  void tick(bool retiring, MemberId successor);

  // For a root: every child that the plan moves has gone.
  bool emptied() const;
  // For a root: the parent that it should take itself, or kNobody.
  MemberId own_adopter() const;

  // The survey's map, corrected by what this peer knows better: its own edges, and who has left.
  TreeMap present_map() const;

 private:
  struct Exit {
    Time overdue_at;
    MemberId successor = kNobody;
    std::optional<Plan> plan;
    std::vector<PlannedMove> made;  // moves that children have made, which the map may not show yet
    MemberId planned_under = kNobody;
    Time advise_at = kLongAgo;
  };

  void replan(Exit& exit);
  bool planned_for_all(const Exit& exit) const;
  bool is_ready(const Plan& plan, const PlannedMove& move) const;
  void advise(Exit& exit);
  void close_all(const Plan& plan);

  Surroundings& around_;
  const Upstream& upstream_;
  Slots& slots_;
  const Survey& survey_;
  std::optional<Exit> exit_;
};

}  // namespace lanternhall::tree
