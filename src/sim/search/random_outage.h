#pragma once

#include "sim/search/committee.h"

namespace lanternhall::sim {

// Takes the servers down, and draws restarts, leaves, sleeps and orders. Before it ends, with the
// servers still down, it checks who hears and reads whom. Gives the orders that must stand once
// they are back, or nothing if their author's run has ended.
std::optional<std::vector<std::string>> play_outage(SimulatedCall& call, Committee& people,
                                                    Random& random);

}  // namespace lanternhall::sim
