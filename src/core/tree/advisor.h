#pragma once

#include <vector>

#include "core/tree/planning/planner.h"
#include "core/tree/survey.h"

namespace lanternhall::tree {

// The root's planner for optional moves. It plans one round of moves at a time, within a ration for
// the whole call, and sends each as advice. A child is free to ignore the advice, and does the
// whole handoff itself.
class Advisor {
 public:
  Advisor(Surroundings& around, const Survey& survey) : around_(around), survey_(survey) {}

  void on_became_root();
  // May be called only while this peer is the root, and is not handing over.
  void tick();
  // Whether some advice may still be acted on, and the map does not show its result yet.
  bool moves_under_way() const;

 private:
  struct Pending {
    PlannedMove move;
    Time advised_at;
  };
  // A parent that the child has just left, or failed to reach.
  struct Shunned {
    MemberId child;
    MemberId parent;
    Time until;
  };
  struct Edge {
    MemberId child;
    MemberId parent;
    bool pinned;
  };

  void note_changes(const TreeMap& map);
  void follow_up(const TreeMap& map);
  bool newly_emptying(const TreeMap& map);
  void plan(const TreeMap& map);
  bool allowed(MemberId child, MemberId parent) const;

  Surroundings& around_;
  const Survey& survey_;
  std::vector<Pending> pending_;
  std::vector<Shunned> shunned_;
  std::vector<Edge> edges_;
  std::vector<MemberId> emptying_;
  double ration_ = 0;
  uint32_t rounds_ = 0;
  MapVersion planned_for_;
  Time planned_at_ = kLongAgo;
  Time settled_at_ = kNever;
  Time run_at_ = kLongAgo;
};

}  // namespace lanternhall::tree
