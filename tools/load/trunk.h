#pragma once

#include "runtime/net/inbox.h"
#include "runtime/net/outbox.h"

namespace lanternhall {

// Each process of a load has one block of loopback addresses for its members, from 1 to 63.
inline constexpr uint32_t kHomesInABlock = 1 << 18;
inline constexpr uint32_t kBlocks = 64;

// A UDP socket that sends from any loopback address, and tells which one was called. It names them
// by their last three bytes.
class LoadSocket {
 public:
  explicit LoadSocket(bool only_loopback) {
    if (only_loopback) set(SOL_SOCKET, SO_BINDTODEVICE, "lo");
    set(SOL_SOCKET, SO_RCVBUF, 4 << 20);
    set(SOL_SOCKET, SO_SNDBUF, 4 << 20);
    set(IPPROTO_IP, IP_PKTINFO, 1);
    set(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  }

  int get() const { return socket_.get(); }
  static Address address_of(uint32_t home) { return Address::v4(0x7f000000 | home, 0); }

  void send(uint32_t home, const Address& to, ByteView datagram) {
    outbox_.add(get(), AF_INET, address_of(home), to, datagram, 0);
  }
  void flush() { outbox_.flush(); }

  // Calls `each(home, from, datagram)` until nothing is waiting.
  void drain(auto each) {
    Address called;
    const UdpSocket::Handler handler = [&](const Address& from, ByteView datagram) {
      each(called.ip[13] << 16U | called.ip[14] << 8U | called.ip[15], from, datagram);
    };
    while (inbox_.receive(get(), called, handler)) continue;
  }

 private:
  void set(int level, int option, const auto& value) {
    checked(setsockopt(get(), level, option, &value, sizeof value), "cannot set a socket up");
  }

  Descriptor socket_{
      checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "cannot open a socket")};
  Inbox inbox_;
  Outbox outbox_;
};

// Carries many members' datagrams in each packet, between a load and a `load_front` on a server's
// machine. A network would refuse the members' own addresses.
class Trunk {
 public:
  // Virtual machines pay much for each packet, and little for its size.
  static constexpr Duration kFlushEvery = 8ms;

  Trunk(const LoadSocket& socket, const Address& to)
      : socket_(socket.get()), to_(to), most_bytes_(largest_datagram_toward(to)) {}

  void add(uint32_t home, ByteView datagram) {
    if (packet_.size() + sizeof(Head) + datagram.size() > most_bytes_) flush();
    const auto head = std::bit_cast<std::array<uint8_t, sizeof(Head)>>(
        Head{home, static_cast<uint32_t>(datagram.size())});
    packet_.insert(packet_.end(), head.begin(), head.end());
    packet_.insert(packet_.end(), datagram.begin(), datagram.end());
  }

  void flush() {
    if (packet_.empty()) return;
    SocketAddress name{};
    const socklen_t length = to_socket_address(to_, AF_INET, name);
    sendto(socket_, packet_.data(), packet_.size(), 0, &name.any, length);
    packet_.clear();
  }

  // Calls `each(home, datagram)`.
  static void unpack(ByteView packet, auto each) {
    for (Reader in(packet); in.remaining() > 0;) {
      const auto head = in.fixed<Head>();
      const ByteView datagram = in.raw(head.bytes);
      if (!in.ok() || head.home >= kBlocks * kHomesInABlock || head.bytes > kMaxDatagramBytes)
        return;
      each(head.home, datagram);
    }
  }

 private:
  struct Head {
    uint32_t home = 0;
    uint32_t bytes = 0;
  };

  int socket_;
  Address to_;
  size_t most_bytes_;
  Bytes packet_;
};

}  // namespace lanternhall
