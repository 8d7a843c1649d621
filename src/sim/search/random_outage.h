#pragma once

#include "sim/search/committee.h"

namespace lanternhall::sim {

// The orders that must stand once the servers are back.
struct StandingOrders {
  std::vector<std::string> names;
  bool are_all = true;  // unless their author's run has ended, and only some were saved
};

// Takes the servers down, and draws restarts, leaves, sleeps and orders. Before it ends, with the
// servers still down, it checks who hears and reads whom.
StandingOrders play_outage(SimulatedCall& call, Committee& people, Random& random);

}  // namespace lanternhall::sim
