#pragma once

#include <vector>

#include "scenario/director/sources.h"

namespace lanternhall::scenario {

// Keeps each floor in the hands of a member who can speak.
class Floors {
 public:
  Floors(const CallPlan& plan, Agenda& agenda, const Cast& cast, Sources& sources, Stage& stage);

  // The scenario's own changes: to the host when the measured time starts, and then at random.
  void schedule_changes();
  // A member who holds another floor trades it for this one.
  void give(uint32_t floor, NodeId node);
  NodeId holder(uint32_t floor) const { return floors_[floor].holder; }
  // Picks the draw for its next holder, so copies of a director must agree on it.
  uint64_t& changes(uint32_t floor) { return floors_[floor].changes; }
  bool is_speaker(NodeId node) const;

  // Passes on any floor whose holder can no longer speak.
  void review();
  bool needs_review() const { return reviewed_ != cast_.revision(); }

 private:
  struct Floor {
    NodeId holder = kNoNode;
    uint64_t changes = 0;
  };

  void schedule_change(uint32_t floor, Random random);
  void pass_on(uint32_t floor);
  void hand_over(uint32_t floor, NodeId node);
  bool is_present(NodeId node) const;
  bool is_in_touch(NodeId node) const;
  bool can_speak(NodeId node) const;
  uint64_t main_side() const;

  const CallPlan& plan_;
  Agenda& agenda_;
  const Cast& cast_;
  Sources& sources_;
  Stage& stage_;
  std::vector<Floor> floors_;
  uint64_t reviewed_ = 0;
  uint64_t main_side_ = 0;
  bool anyone_in_touch_ = false;
};

}  // namespace lanternhall::scenario
