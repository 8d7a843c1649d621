#include "runtime/ports/bound_sockets.h"

#include <algorithm>
#include <fstream>
#include <sstream>

namespace lanternhall {

// A row is a slot, ADDRESS:PORT in hexadecimal, seven more columns, and then the inode (proc(5)).
// A service whose /proc shows only processes has no /proc/net.
BoundSockets read_bound_sockets() {
  constexpr int kColumnsBetween = 7;
  BoundSockets sockets;
  for (const char* path : {"/proc/self/net/udp", "/proc/self/net/udp6"}) {
    std::ifstream table(path);
    for (std::string line; std::getline(table, line);) {
      std::istringstream row(line);
      std::string skipped;
      uint16_t port = 0;
      uint64_t inode = 0;
      std::getline(row >> skipped, skipped, ':') >> std::hex >> port >> std::dec;
      for (int column = 0; column < kColumnsBetween; ++column) row >> skipped;
      if (row >> inode) sockets[port] = std::max(sockets[port], inode);
    }
  }
  return sockets;
}

}  // namespace lanternhall
