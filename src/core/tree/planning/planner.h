#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/tree/planning/tree_map.h"

// Every choice of a parent is made here, in one way: take some members off the map, and place each
// where TreeMap::cost is least, the heaviest first.
namespace lanternhall::tree {

// A move must save about a hop. Nothing smaller can be told from noise in the map.
inline constexpr int kMoveCost = 2 * kMapNoise;

struct Candidate {
  MemberId id = kNobody;
  bool has_room = false;
  bool unlikely = false;  // presumed dead, out of reach, or below the asker
  // Of audio from the root to the asker, were it placed here. Unknown below another orphan.
  std::optional<int> trip;
};

// Where `self` should go, best first, in the tree that `root` would have without the `gone`.
// Every orphan runs this on the same map and first places the orphans that rank before it, so
// siblings spread out without a word between them.
std::vector<Candidate> rank_new_parents(TreeMap map, MemberId self, std::span<const MemberId> gone,
                                        MemberId root);

// The best parent but one for a member that has none, or kNone.
int plan_arrival(const TreeMap& map, int newcomer, int except);

struct PlannedMove {
  MemberId child = kNobody;
  MemberId from = kNobody;
  MemberId to = kNobody;
};

struct Plan {
  TreeMap map;  // afterwards
  std::vector<PlannedMove> moves;
  int cost = 0;             // of that tree, and of the moves
  MemberId heir = kNobody;  // to a relay's slot
};

// The tree in which `heir` has the place of `member`: the root's role, or a relay's slot. A relay
// needs no heir. A member that `stays` is placed like any other, and may keep children.
Plan plan_replacement(const TreeMap& map, int member, int heir, bool stays);
// Those of these members for whom there is time to make such a plan: all, in a call of up to 60.
std::vector<int> likeliest_heirs(const TreeMap& map, std::vector<int> nodes);
// The cheapest of those for a relay that goes.
Plan plan_departure(const TreeMap& map, int relay);

// A move that frees a slot at the root's successor, if the root's children could not cross without.
std::optional<PlannedMove> plan_way_for(const TreeMap& map, int successor);

using MoveFilter = std::function<bool(MemberId child, MemberId parent)>;

// The moves that can start now, out of the cheapest rearrangement that is worth its moves. In a
// large call, each `round` weighs the moves of only some of the members.
std::vector<PlannedMove> plan_improvements(const TreeMap& map, const MoveFilter& allowed,
                                           int move_cost = kMoveCost, uint32_t round = 0);

}  // namespace lanternhall::tree
