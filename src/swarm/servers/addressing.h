#pragma once

#include <deque>

#include "swarm/servers/front.h"

namespace lanternhall::swarm {

// Gives the machine the addresses of all servers, and of the fronts that its cell uses. Returns the
// fronts that it runs itself. A machine's ports are its threads', the servers', and their fronts'.
std::deque<Front> place_servers(Machine& machine, size_t servers, unsigned threads);

}  // namespace lanternhall::swarm
