#pragma once

#include <cstdint>
#include <map>

namespace lanternhall {

// The inode of the newest UDP socket at each port of this machine. A program that is started again
// has another, however soon it takes its port back. Reading the kernel's list may block.
using BoundSockets = std::map<uint16_t, uint64_t>;
BoundSockets read_bound_sockets();

}  // namespace lanternhall
