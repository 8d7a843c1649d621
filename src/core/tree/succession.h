#pragma once

#include <vector>

#include "core/tree/planner.h"

namespace lanternhall::tree {

// The tree after a planned change of host. Only the old host and its children change places.
struct Succession {
  MemberId successor = kNobody;
  std::vector<PlannedMove> moves;  // children that are not named stay under the old host
  MemberId old_hosts_parent = kNobody;
  Duration old_hosts_wait{};
  int late = 0;  // members whose audio would be too old to play
  int cost = 0;
  // These two leave out a host that does not stay.
  int discomfort = 0;  // as in TreeMap
  int unseated = 0;    // must take a leaf's slot, or have no direct path to their seat
};

// Factors from 1 down to 0 on a member's merit as the next host. All media passes through the host,
// so it should live where most members do.
double centrality(const TreeMap& map, MemberId member);
// And it needs a free seat, or the old host's whole tree must go below one of its children.
double readiness(const TreeMap& map, MemberId member);

// From the old host's last packet to its successor's first, for the old host or a child of it that
// swaps to `parent` on the new term. The map's root is the successor.
Duration wait_for_next_term(const TreeMap& next, int old_host, int parent, int member);

// A third factor on merit, for how far the plan is from a gap.
double safety(const Succession& plan);

// A host that does not stay keeps no children, and gets only a seat that nobody else needs.
// The `settled` children of the old host are not seated again.
Succession plan_succession(TreeMap map, MemberId successor, bool host_stays,
                           std::span<const PlannedMove> settled = {});

}  // namespace lanternhall::tree
