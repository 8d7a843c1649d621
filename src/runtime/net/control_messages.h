#pragma once

#include <sys/socket.h>

#include "runtime/net/addresses.h"

namespace lanternhall {

// What travels beside a datagram, between this process and the kernel.
struct Extras {
  Address local;             // this machine's end of it, without the port. Wildcard: not said
  size_t segment_bytes = 0;  // set if it is a train of datagrams (GSO, GRO)
};

struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(int))> bytes;
};

Extras read_extras(msghdr& message);
// For a socket of this family.
void write_extras(const Extras& extras, int family, ControlBuffer& buffer, msghdr& message);

}  // namespace lanternhall
