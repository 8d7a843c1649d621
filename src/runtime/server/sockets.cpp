#include "runtime/server/sockets.h"

#include <linux/filter.h>

#include "core/keeper/wire/channel.h"
#include "core/rendezvous/protocol.h"

namespace lanternhall {
namespace {

// The kernel caps it at net.core.{r,w}mem_max.
constexpr int kKernelBufferBytes = 4 << 20;
constexpr uint32_t kKeepersType = 1;
constexpr uint32_t kKeepersShard = 2;

void prefer(const Descriptor& fd, int level, int option, const auto& value) {
  setsockopt(fd.get(), level, option, &value, sizeof value);
}

constexpr sock_filter load_byte(uint32_t at) { return BPF_STMT(BPF_LD | BPF_B | BPF_ABS, at); }

constexpr sock_filter skip(auto value, uint8_t if_equal, uint8_t if_not) {
  return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(value), if_equal, if_not);
}

// sorting_of() for the kernel, which takes the result as a place among the sockets.
std::vector<sock_filter> sorter_for(uint32_t threads) {
  return {
      BPF_STMT(BPF_LDX | BPF_IMM, 0),  // is_live
      load_byte(0),
      skip(DatagramKind::kKeeper, 0, 5),
      load_byte(kKeepersType),
      skip(keeper::Type::kHello, 1, 0),
      BPF_STMT(BPF_LDX | BPF_IMM, 1),
      load_byte(kKeepersShard),
      BPF_STMT(BPF_JMP | BPF_JA, 4),
      skip(DatagramKind::kLetter, 0, 2),
      load_byte(rendezvous::kShardInLetter),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      load_byte(rendezvous::kShardInRequest),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, kShards),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, threads),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, 2),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
}

}  // namespace

Sorting sorting_of(ByteView datagram) {
  if (!keeper::is_keeper_datagram(datagram)) return {rendezvous::shard_of(datagram) % kShards};
  if (datagram.size() <= kKeepersShard) return {};
  return {datagram[kKeepersShard] % kShards,
          keeper::Type{datagram[kKeepersType]} != keeper::Type::kHello};
}

ServerSockets::ServerSockets(const Address& local, size_t threads) : address_(local) {
  while (sockets_.size() < 2 * threads) add_socket();
  std::vector<sock_filter> sorter = sorter_for(threads);
  prefer(sockets_.front(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
         sock_fprog{static_cast<uint16_t>(sorter.size()), sorter.data()});
}

int ServerSockets::family() const { return is_v4(address_) ? AF_INET : AF_INET6; }

void ServerSockets::add_socket() {
  constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
  const std::string failure = "cannot listen on " + to_string(address_);
  int raw = socket(family(), kType, 0);
  if (raw < 0 && errno == EAFNOSUPPORT && is_wildcard(address_)) {  // booted with IPv6 off
    address_ = Address::v4(0, address_.port);
    raw = socket(family(), kType, 0);
  }
  Descriptor fd(checked(raw, failure));
  prefer(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  prefer(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  prefer(fd, SOL_SOCKET, SO_RCVBUF, kKernelBufferBytes);
  prefer(fd, SOL_SOCKET, SO_SNDBUF, kKernelBufferBytes);
  if (is_wildcard(address_)) {
    is_v4(address_) ? prefer(fd, IPPROTO_IP, IP_PKTINFO, 1)
                    : prefer(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  }
  // The first offers to share only once it is bound, so a port that is in use is still refused.
  if (!sockets_.empty()) prefer(fd, SOL_SOCKET, SO_REUSEPORT, 1);
  SocketAddress name{};
  socklen_t length = to_socket_address(address_, family(), name);
  checked(bind(fd.get(), &name.any, length), failure);
  checked(getsockname(fd.get(), &name.any, &length), failure);
  prefer(fd, SOL_SOCKET, SO_REUSEPORT, 1);
  address_ = from_socket_address(name.any);
  sockets_.push_back(std::move(fd));
}

uint16_t ServerSockets::number_of(const Address& called) {
  if (is_wildcard(called)) return 0;
  const auto find = [&]() -> uint16_t {
    const std::span known = std::span(called_).first(called_count_);
    const auto found = std::ranges::find(known, called);
    return found == known.end() ? 0 : found - known.begin() + 1;
  };
  if (const uint16_t number = find()) return number;
  const std::lock_guard lock(adding_);
  if (find() == 0 && called_count_ < called_.size()) {
    called_[called_count_] = called;
    ++called_count_;
  }
  return find();
}

Address ServerSockets::source_for(const Address& to) const {
  if (to.socket == 0 || to.socket > called_count_) return {};
  const Address& from = called_[to.socket - 1];
  return is_v4(from) == is_v4(to) && is_loopback(from) == is_loopback(to) ? from : Address{};
}

}  // namespace lanternhall
