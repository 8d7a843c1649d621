#pragma once

#include <optional>

#include "core/tree/handoff.h"
#include "core/tree/planning/planner.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// Gives up this peer's place: that of a relay that is going, or of a root whose successor has
// begun. It plans the tree without it and sends each child there, while the feed goes on.
class Departure {
 public:
  Departure(Surroundings& around, Upstream& upstream, Handoff& handoff, Slots& slots,
            const Survey& survey)
      : around_(around), upstream_(upstream), handoff_(handoff), slots_(slots), survey_(survey) {}

  // `retiring`: this peer is leaving, or about to sleep or to be kicked.
  void tick(bool retiring);

  // The survey's map, with what this peer knows better: its own edges, and who has left.
  TreeMap present_map() const;

 private:
  void replan();
  bool planned_for_all() const;
  bool is_ready(const TreeMap& now, const PlannedMove& move) const;
  void advise(bool overdue);
  void leave_root(bool overdue);
  void close_all();

  Surroundings& around_;
  Upstream& upstream_;
  Handoff& handoff_;
  Slots& slots_;
  const Survey& survey_;
  std::optional<Plan> plan_;
  std::vector<PlannedMove> made_;  // by children, which the map may not show yet
  MemberId planned_under_ = kNobody;
  Time succeeded_at_ = kNever;
  Time overdue_at_ = kNever;
  Time advise_at_ = kLongAgo;
  bool moving_ = false;  // the old root's own move has begun
};

}  // namespace lanternhall::tree
