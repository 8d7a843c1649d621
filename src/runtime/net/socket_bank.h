#pragma once

#include <deque>

#include "runtime/net/udp_socket.h"

namespace lanternhall {

// Sockets that share one port, and so their receive buffers, each of which the kernel caps. They
// take RTP packets in turn, and what they hold is put back into the order in which it came.
class SocketBank {
 public:
  // `first` is bound to `address`, and stays its owner's, who calls read() when it is ready. Adds
  // up to `more` like it: fewer if the system has no more to give.
  SocketBank(EventLoop& loop, Inbox& inbox, int first, const Address& address, size_t more,
             const UdpSocket::Handler& handler);

  void read();
  // As Inbox::stamp(), of the datagram that is being handled.
  std::chrono::nanoseconds stamp() const { return stamp_; }

 private:
  struct Arrival {
    std::chrono::nanoseconds stamp;
    Address from;
    Bytes datagram;
  };

  bool add_socket(const Address& address, int buffer_bytes);
  void gather();

  EventLoop& loop_;
  Inbox& inbox_;
  const UdpSocket::Handler& handler_;
  std::vector<int> sockets_;
  std::deque<Descriptor> owned_;
  std::deque<Watch> watches_;
  std::deque<Arrival> arrivals_;
  std::chrono::nanoseconds stamp_{};
  Timer rest_{loop_, [this] { read(); }};
};

// As the kernel counts them: a datagram of 1,200 bytes takes about twice that.
int receive_buffer_bytes(int fd);

}  // namespace lanternhall
