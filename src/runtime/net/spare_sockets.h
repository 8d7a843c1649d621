#pragma once

#include <map>

#include "runtime/net/udp_socket.h"

namespace lanternhall {

// The sockets that a peer opens beside its main one, to get through a symmetric NAT.
class SpareSockets {
 public:
  // The handler's `from` names the socket.
  SpareSockets(UdpBuffers& buffers, const Address& main, UdpSocket::Handler handler)
      : buffers_(buffers), local_{main.ip}, handler_(std::move(handler)) {}

  // From the socket that `to` names. The datagram is lost if descriptors are running short.
  void send(const Address& to, ByteView datagram, uint8_t hops = 0);
  // May come from inside the socket's own handler, so it takes effect at the next tidy().
  void close(uint16_t socket) { closed_.push_back(socket); }
  void tidy();

 private:
  UdpBuffers& buffers_;
  Address local_;
  UdpSocket::Handler handler_;
  std::map<uint16_t, UdpSocket> sockets_;
  std::vector<uint16_t> closed_;
};

}  // namespace lanternhall
