#pragma once

#include <sys/socket.h>

#include "runtime/net/control_messages.h"
#include "runtime/net/udp_socket.h"

namespace lanternhall {

// Takes a batch of datagrams in one system call, and splits those that the kernel merged (GRO).
class Inbox {
 public:
  static constexpr size_t kBatch = 32;

  Inbox();

  // Sets `called` to each datagram's destination, if the socket reports that, before its handler.
  // False if there was none.
  bool receive(int fd, Address& called, const UdpSocket::Handler& handler);
  void receive_errors(int fd, const UdpSocket::OnRefused& on_refused);
  // As Extras::stamp, of the datagram that is being handled.
  std::chrono::nanoseconds stamp() const { return stamp_; }

 private:
  struct Slot {
    SocketAddress from;
    iovec vector;
    ControlBuffer control;
  };
  // As large as UDP allows, so nothing is cut short. Pages that no datagram reaches cost nothing.
  using Buffer = std::array<uint8_t, 65536>;

  void reset(size_t index);

  std::unique_ptr<Buffer[]> buffers_ = std::make_unique_for_overwrite<Buffer[]>(kBatch);
  std::array<Slot, kBatch> slots_{};
  std::array<mmsghdr, kBatch> messages_{};
  std::chrono::nanoseconds stamp_{};
};

}  // namespace lanternhall
