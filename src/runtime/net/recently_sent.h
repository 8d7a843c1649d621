#pragma once

#include <array>

#include "core/base/address.h"
#include "core/base/time.h"
#include "core/base/wire.h"

namespace lanternhall {

// Anybody can send an ICMP error that names an address. One is believed only if it also quotes a
// datagram that has just gone there (RFC 8085, section 5.2), which takes being on the path.
class RecentlySent {
 public:
  void note(Time now, const Address& to, ByteView datagram);
  // True once for each datagram.
  bool confirms(Time now, const Address& to, ByteView quoted);

 private:
  struct Sent {
    size_t digest = 0;
    Time at = kLongAgo;
  };

  std::array<Sent, 1024> sent_;  // by digest, so a later one may displace an earlier
};

}  // namespace lanternhall
