#pragma once

#include "runtime/net/inbox.h"
#include "runtime/net/outbox.h"
#include "runtime/server/turn_pacer.h"

namespace lanternhall {

// One socket that gives each of up to half a million members a loopback address of its own. A
// server's rations and the kernel's trains of datagrams then treat them as they would a real fleet.
class Homes {
 public:
  using Handler = std::function<void(uint32_t home, const Address& from, ByteView datagram)>;
  static constexpr uint32_t kCount = 1 << 19;

  // Processes take different blocks, from 1 to 31.
  Homes(EventLoop& loop, uint32_t block, Handler handler)
      : first_(0x7f000000 + block * kCount),
        handler_(std::move(handler)),
        watch_(loop, socket_.get(), [this] { read(); }),
        flusher_(loop, [this] {
          outbox_.flush();
          if (is_drained_) pacer_.nap();
        }) {
    set(SOL_SOCKET, SO_BINDTODEVICE, "lo");
    set(SOL_SOCKET, SO_RCVBUF, 4 << 20);
    set(IPPROTO_IP, IP_PKTINFO, 1);
  }

  Address address_of(uint32_t home) const { return Address::v4(first_ + home % kCount, 0); }
  void send(uint32_t home, const Address& to, ByteView datagram) {
    outbox_.add(socket_.get(), AF_INET, address_of(home), to, datagram, 0);
  }

 private:
  void set(int level, int option, const auto& value) {
    checked(setsockopt(socket_.get(), level, option, &value, sizeof value),
            "cannot set a socket up");
  }

  void read() {
    // All that waits, or members would repeat requests whose answers have come.
    constexpr int kBatchesInATurn = 512;
    Address called;
    const UdpSocket::Handler handle = [&](const Address& from, ByteView datagram) {
      handler_((called.ip[13] << 16U | called.ip[14] << 8U | called.ip[15]) % kCount, from,
               datagram);
    };
    is_drained_ = false;
    for (int batch = 0; batch < kBatchesInATurn && !is_drained_; ++batch)
      is_drained_ = !inbox_.receive(socket_.get(), called, handle);
  }

  uint32_t first_;
  Handler handler_;
  Descriptor socket_{
      checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "cannot open a socket")};
  Inbox inbox_;
  Outbox outbox_;
  bool is_drained_ = true;
  TurnPacer pacer_;
  Watch watch_;
  BeforeWaiting flusher_;
};

}  // namespace lanternhall
