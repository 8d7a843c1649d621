#include "runtime/net/udp_socket.h"

#include <netinet/udp.h>

#include "runtime/net/inbox.h"
#include "runtime/net/outbox.h"
#include "runtime/net/socket_bank.h"

namespace lanternhall {
namespace {

// Holds a keyframe for each of a dozen children. The kernel caps it at net.core.{r,w}mem_max.
constexpr int kKernelBufferBytes = 4 << 20;
constexpr size_t kMostSocketsAdded = 7;

// Each option only improves on the default, so a kernel may refuse it.
void prefer(const Descriptor& fd, int level, int option, int value) {
  setsockopt(fd.get(), level, option, &value, sizeof value);
}

int family_of(const Address& address) { return is_v4(address) ? AF_INET : AF_INET6; }

Descriptor bind_udp(Address& address) {
  constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
  const std::string failure = "cannot listen on " + to_string(address);
  int raw = socket(family_of(address), kType, 0);
  if (raw < 0 && errno == EAFNOSUPPORT && is_wildcard(address)) {  // booted with IPv6 off
    address = Address::v4(0, address.port);
    raw = socket(AF_INET, kType, 0);
  }
  Descriptor fd(checked(raw, failure));
  prefer(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // Routers may fragment an oversized payload: many home paths lose the ICMP that discovery needs.
  prefer(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  prefer(fd, SOL_SOCKET, SO_RCVBUF, kKernelBufferBytes);
  prefer(fd, SOL_SOCKET, SO_SNDBUF, kKernelBufferBytes);
  prefer(fd, SOL_UDP, UDP_GRO, 1);

  SocketAddress name{};
  socklen_t length = to_socket_address(address, family_of(address), name);
  checked(bind(fd.get(), &name.any, length), failure);
  checked(getsockname(fd.get(), &name.any, &length), failure);
  address = from_socket_address(name.any);
  return fd;
}

}  // namespace

UdpBuffers::UdpBuffers(EventLoop& loop)
    : loop_(loop),
      inbox_(std::make_unique<Inbox>()),
      outbox_(std::make_unique<Outbox>()),
      flusher_(loop, [this] { flush(); }) {}

UdpBuffers::~UdpBuffers() = default;

void UdpBuffers::flush() { outbox_->flush(); }

uint64_t UdpBuffers::send_failures() const { return outbox_->failures(); }

UdpSocket::UdpSocket(UdpBuffers& buffers, const Address& local, Handler handler)
    : buffers_(buffers),
      address_(local),
      fd_(bind_udp(address_)),
      handler_(std::move(handler)),
      watch_(buffers.loop_, fd_.get(), [this] {
        if (bank_) return bank_->read();
        Inbox& inbox = *buffers_.inbox_;
        if (!inbox.receive(fd_.get(), called_, handler_) && on_refused_) {
          inbox.receive_errors(fd_.get(), on_refused_);
        }
      }) {}

UdpSocket::~UdpSocket() { buffers_.flush(); }

void UdpSocket::send(const Address& to, ByteView datagram, uint8_t hops) {
  buffers_.outbox_->add(fd_.get(), family_of(address_), {}, {to.ip, to.port}, datagram, hops);
}

void UdpSocket::report_errors(OnRefused on_refused) {
  on_refused_ = std::move(on_refused);
  prefer(fd_, IPPROTO_IP, IP_RECVERR, 1);
  prefer(fd_, IPPROTO_IPV6, IPV6_RECVERR, 1);
}

void UdpSocket::forbid_fragments() {
  prefer(fd_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  prefer(fd_, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
}

void UdpSocket::hold_bursts(size_t bytes) {
  const size_t more = std::min((bytes - 1) / receive_buffer_bytes(fd_.get()), kMostSocketsAdded);
  if (more == 0) return;
  bank_ = std::make_unique<SocketBank>(buffers_.loop_, *buffers_.inbox_, fd_.get(), address_, more,
                                       handler_);
}

void UdpSocket::note_arrivals() { prefer(fd_, SOL_SOCKET, SO_TIMESTAMPNS, 1); }

// The kernel's stamps are on the wall clock, which is read last so as to err on the early side.
Time UdpSocket::arrived() const {
  const std::chrono::nanoseconds stamp = bank_ ? bank_->stamp() : buffers_.inbox_->stamp();
  const Time now = boot_time();
  if (stamp == stamp.zero()) return now;
  const auto waited = std::chrono::system_clock::now().time_since_epoch() - stamp;
  return now - std::max(std::chrono::ceil<Duration>(waited), Duration{});
}

void UdpSocket::send_from(const Address& from, const Address& to, ByteView datagram) {
  buffers_.outbox_->add(fd_.get(), family_of(address_), {from.ip}, to, datagram, 0);
}

void UdpSocket::note_called() {
  is_v4(address_) ? prefer(fd_, IPPROTO_IP, IP_PKTINFO, 1)
                  : prefer(fd_, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
}

}  // namespace lanternhall
