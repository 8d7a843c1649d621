#pragma once

#include <deque>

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
  Homes(EventLoop& loop, uint32_t block, Duration round_trip, Handler handler)
      : first_(0x7f000000 + block * kCount),
        round_trip_(round_trip),
        handler_(std::move(handler)),
        timer_(loop, [this] { deliver(); }),
        watch_(loop, socket_.get(), [this] { exchange(); }),
        flusher_(loop, [this] {
          exchange();
          pacer_.nap();
        }) {
    set(SOL_SOCKET, SO_BINDTODEVICE, "lo");
    set(SOL_SOCKET, SO_RCVBUF, 4 << 20);
    set(IPPROTO_IP, IP_PKTINFO, 1);
    set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  }

  Address address_of(uint32_t home) const { return Address::v4(first_ + home % kCount, 0); }
  void send(uint32_t home, const Address& to, ByteView datagram) {
    outbox_.add(socket_.get(), AF_INET, address_of(home), to, datagram, 0);
    // Real members do not share a socket that could overflow.
    if (++sent_ % kSentAtOnce == 0) exchange();
  }

 private:
  static constexpr size_t kSentAtOnce = 128;

  struct Delayed {
    Time due;
    uint32_t home = 0;
    Address from;
    Bytes datagram;
  };

  void set(int level, int option, const auto& value) {
    checked(setsockopt(socket_.get(), level, option, &value, sizeof value),
            "cannot set a socket up");
  }

  void exchange() {
    outbox_.flush();
    const Time due = boot_time() + round_trip_;
    Address called;
    const UdpSocket::Handler delay = [&](const Address& from, ByteView datagram) {
      const uint32_t home = (called.ip[13] << 16U | called.ip[14] << 8U | called.ip[15]) % kCount;
      delayed_.push_back({due, home, from, {datagram.begin(), datagram.end()}});
    };
    while (inbox_.receive(socket_.get(), called, delay)) timer_.set(delayed_.front().due);
  }

  // It takes its turn among the members' timers, so that even a late process repeats no request
  // whose answer came in time.
  void deliver() {
    if (delayed_.empty()) return;
    for (const Time due = delayed_.front().due; !delayed_.empty() && delayed_.front().due == due;
         delayed_.pop_front()) {
      handler_(delayed_.front().home, delayed_.front().from, delayed_.front().datagram);
    }
    timer_.set(delayed_.empty() ? kNever : delayed_.front().due);
  }

  uint32_t first_;
  Duration round_trip_;
  Handler handler_;
  Descriptor socket_{
      checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "cannot open a socket")};
  Inbox inbox_;
  Outbox outbox_;
  size_t sent_ = 0;
  std::deque<Delayed> delayed_;
  TurnPacer pacer_;
  Timer timer_;
  Watch watch_;
  BeforeWaiting flusher_;
};

}  // namespace lanternhall
