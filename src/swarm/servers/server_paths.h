#pragma once

#include <map>

#include "runtime/net/udp_socket.h"
#include "swarm/fleet/machine.h"

namespace lanternhall::swarm {

// One thread's real paths to the servers. A server knows nothing of the link model, so a datagram
// spends the model's delay here. Probes keep an idle path warm, and show when a server is silent.
class ServerPaths {
 public:
  static constexpr Duration kProbeInterval = 250ms;

  ServerPaths(const Machine& machine, EventLoop& loop);

  // `from` must last until then.
  void send_at(Time time, UdpSocket& from, size_t server, ByteView datagram);
  // Which server has that address, if any.
  std::optional<size_t> hear(const Address& from);
  // Call every kProbeInterval. True if a server has fallen silent, or is heard again.
  bool probe(UdpSocket& socket);
  bool is_silent(size_t server) const { return paths_[server].silent; }

 private:
  struct Path {
    uint32_t quiet_intervals = 0;
    bool silent = false;
  };
  struct Waiting {
    UdpSocket* from;
    size_t server;
    Bytes datagram;
  };

  void send_due();

  const Machine& machine_;
  std::vector<Path> paths_;
  std::multimap<Time, Waiting> waiting_;
  Timer timer_;
};

}  // namespace lanternhall::swarm
