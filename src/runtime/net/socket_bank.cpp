#include "runtime/net/socket_bank.h"

#include <linux/filter.h>

#include <algorithm>

#include "runtime/net/inbox.h"

namespace lanternhall {
namespace {

// More than a full buffer holds, so only a flood is left for the next turn.
constexpr int kMostBatches = 64;
constexpr uint32_t kOffsetOfSequence = 2;

bool set_option(int fd, int level, int option, const auto& value) {
  return setsockopt(fd, level, option, &value, sizeof value) == 0;
}

bool join_in(int fd) {
  return set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1) &&
         set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
}

}  // namespace

// The first socket offers to share only once it is bound, so a port that is in use is still
// refused.
SocketBank::SocketBank(EventLoop& loop, Inbox& inbox, int first, const Address& address,
                       size_t more, const UdpSocket::Handler& handler)
    : loop_(loop), inbox_(inbox), handler_(handler), sockets_{first} {
  if (!join_in(first)) return;
  while (owned_.size() < more && add_socket(address, receive_buffer_bytes(first))) {
  }
  std::array<sock_filter, 3> by_sequence{
      {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kOffsetOfSequence),
       BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, static_cast<uint32_t>(sockets_.size())),
       BPF_STMT(BPF_RET | BPF_A, 0)}};
  set_option(first, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
             sock_fprog{by_sequence.size(), by_sequence.data()});
}

bool SocketBank::add_socket(const Address& address, int buffer_bytes) {
  const int family = is_v4(address) ? AF_INET : AF_INET6;
  Descriptor fd(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_option(fd.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(fd.get(), SOL_SOCKET, SO_RCVBUF, buffer_bytes / 2);  // the kernel doubles it
  SocketAddress name{};
  const socklen_t length = to_socket_address(address, family, name);
  if (!join_in(fd.get()) || bind(fd.get(), &name.any, length) != 0) return false;
  sockets_.push_back(owned_.emplace_back(std::move(fd)).get());
  watches_.emplace_back(loop_, sockets_.back(), [this] { read(); });
  return true;
}

void SocketBank::gather() {
  const UdpSocket::Handler keep = [this](const Address& from, ByteView datagram) {
    arrivals_.push_back({inbox_.stamp(), from, {datagram.begin(), datagram.end()}});
  };
  Address called;
  for (const int fd : sockets_) {
    for (int batch = 0; batch < kMostBatches && inbox_.receive(fd, called, keep);) ++batch;
  }
}

// A datagram may reach a socket that has just been read, and the next one a socket that is read
// later. So one is passed on only when every socket has been read again since.
void SocketBank::read() {
  gather();
  if (arrivals_.empty()) return;
  const auto newest = std::ranges::max_element(arrivals_, {}, &Arrival::stamp)->stamp;
  gather();
  std::ranges::stable_sort(arrivals_, {}, &Arrival::stamp);
  if (arrivals_.back().stamp > newest) rest_.set(loop_.now());
  while (!arrivals_.empty() && arrivals_.front().stamp <= newest) {
    Arrival next = std::move(arrivals_.front());
    arrivals_.pop_front();
    stamp_ = next.stamp;
    handler_(next.from, next.datagram);
  }
}

int receive_buffer_bytes(int fd) {
  int bytes = 0;
  socklen_t length = sizeof bytes;
  checked(getsockopt(fd, SOL_SOCKET, SO_RCVBUF, &bytes, &length), "cannot ask a socket's size");
  return bytes;
}

}  // namespace lanternhall
