#pragma once

#include <span>
#include <vector>

#include "core/tree/survey.h"

namespace lanternhall::tree {

// Where a leaving relay's children can go if no ordinary move would keep their audio in time.
struct Bequest {
  MemberId heir = kNobody;         // takes over the relay's own slot, if any child can reach it
  std::vector<PlannedMove> seats;  // for the others, in the tree that this leaves
};

// `spare` is how much later the relay's farthest descendant can afford to hear, by measurement.
Bequest plan_bequest(TreeMap map, MemberId relay, MemberId parent,
                     std::span<const MemberId> children, Duration spare);

// The side of a relay that is giving all its children away. It names a seat for each to reserve,
// and once they have, lets the heir take its slot. That ends their feed, and opens those seats.
class Departure {
 public:
  Departure(Surroundings& around, const Upstream& upstream, Slots& slots, const Survey& survey)
      : around_(around), upstream_(upstream), slots_(slots), survey_(survey) {}

  void tick(bool leaving);

 private:
  bool others_stand_by() const;

  Surroundings& around_;
  const Upstream& upstream_;
  Slots& slots_;
  const Survey& survey_;
  Time stuck_at_ = kNever;
  // When the plan was made.
  MemberId parent_ = kNobody;
  std::vector<MemberId> children_;
  Bequest plan_;
  bool slot_offered_ = false;
};

}  // namespace lanternhall::tree
