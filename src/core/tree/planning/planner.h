#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/tree/planning/tree_map.h"

// Every choice of a parent is made here, and always in the same way. Some members are taken off the
// map, and each is put back where TreeMap::cost is least, starting with the largest subtree.
namespace lanternhall::tree {

// A move must save about a hop. Nothing smaller can be told from noise in the map.
inline constexpr int kMoveCost = 2 * kMapNoise;

struct Candidate {
  MemberId id = kNobody;
  bool has_room = false;
  bool unlikely = false;  // presumed dead, out of reach, or below the asker
  // The time that audio would take from the root to the asker under this candidate. It is unknown
  // if the candidate is below another orphan.
  std::optional<int> trip;
};

// Ranks the possible parents of `self`, best first, in the tree that `root` would have without the
// members in `gone`. Every orphan runs this on the same map, and first places the orphans that rank
// before it. So siblings spread out without talking to each other.
std::vector<Candidate> rank_new_parents(TreeMap map, MemberId self, std::span<const MemberId> gone,
                                        MemberId root);

// The best parent other than `except` for a member that has none, or kNone.
int plan_arrival(const TreeMap& map, int newcomer, int except);

struct PlannedMove {
  MemberId child = kNobody;
  MemberId from = kNobody;
  MemberId to = kNobody;
};

struct Plan {
  TreeMap map;  // the map after the moves
  std::vector<PlannedMove> moves;
  int cost = 0;             // the cost of that tree, plus that of the moves
  MemberId heir = kNobody;  // the member that takes over a relay's slot
};

// The tree in which `heir` has the place of `member`: the root's role, or a relay's slot. A relay
// needs no heir. A member that `stays` is placed like any other, and may keep children.
Plan plan_replacement(const TreeMap& map, int member, int heir, bool stays);
// Picks those of the nodes for which there is time to make such a plan. In a call of up to 60, that
// is all of them.
std::vector<int> likeliest_heirs(const TreeMap& map, std::vector<int> nodes);
// The cheapest replacement plan for a relay that is leaving.
Plan plan_departure(const TreeMap& map, int relay);

// A move that frees a slot at the root's successor, if the root's children could not move over
// without one.
std::optional<PlannedMove> plan_way_for(const TreeMap& map, int successor);

// For a member whose audio is late: the child of the root whose slot it should take, and which then
// becomes its child. No series of single moves may lead there, since that child has nowhere else to
// wait in time. Returns kNobody if no such trade is clearly worth the child's short gap.
MemberId plan_trade(const TreeMap& map, int late);

using MoveFilter = std::function<bool(MemberId child, MemberId parent)>;

// Finds the cheapest rearrangement that saves more than its moves cost, and returns those of its
// moves that can start now. In a large call, each `round` considers only some of the members.
std::vector<PlannedMove> plan_improvements(const TreeMap& map, const MoveFilter& allowed,
                                           int move_cost = kMoveCost, uint32_t round = 0);

}  // namespace lanternhall::tree
