#pragma once

#include "runtime/net/udp_socket.h"
#include "swarm/fleet/bundle.h"
#include "swarm/fleet/machine.h"

// A trunk carries bundles between a thread that plays peers and a server's front. Each begins with
// the sender's clock, since the two ends exchange no heartbeats.
namespace lanternhall::swarm {

struct TrunkHead {
  uint64_t fingerprint = 0;
  int64_t clock_us = 0;
};

inline Bundler open_trunk(const Machine& machine, UdpSocket& socket, const Address& to) {
  const auto send = [&machine, &socket, to](ByteView bundle) {
    Bytes packet(sizeof(TrunkHead) + bundle.size());
    Writer out(packet);
    out.fixed(TrunkHead{machine.fingerprint, machine.clock.now().time_since_epoch().count()});
    out.raw(bundle);
    socket.send(to, packet);
  };
  return {largest_datagram_toward(to) - sizeof(TrunkHead), send};
}

// The packet's bundle, if it came over a trunk of this run.
inline std::optional<ByteView> read_trunk(Machine& machine, ByteView packet) {
  Reader in(packet);
  const auto head = in.fixed<TrunkHead>();
  if (!in.ok() || head.fingerprint != machine.fingerprint) return std::nullopt;
  machine.clock.hear(Time{Duration{head.clock_us}});
  return in.rest();
}

}  // namespace lanternhall::swarm
