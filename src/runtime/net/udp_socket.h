#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/wire.h"
#include "runtime/net/addresses.h"
#include "runtime/os/event_loop.h"

namespace lanternhall {

class Inbox;
class Outbox;
class SocketBank;

// Buffers that UDP sockets of one loop share, so that a socket costs about 100 bytes. They outlive
// the sockets. What is queued goes out before the loop waits, or when another socket sends.
class UdpBuffers {
 public:
  explicit UdpBuffers(EventLoop& loop);
  ~UdpBuffers();

  void flush();
  // Datagrams that the kernel would not take: its buffer was full, say, or it had no route.
  uint64_t send_failures() const;

 private:
  friend class UdpSocket;

  EventLoop& loop_;
  std::unique_ptr<Inbox> inbox_;
  std::unique_ptr<Outbox> outbox_;
  BeforeWaiting flusher_;
};

// A non-blocking UDP socket. Bound to [::], it carries IPv4 too.
class UdpSocket {
 public:
  // May change the bytes, and must not destroy this socket.
  using Handler = std::function<void(const Address& from, std::span<uint8_t> datagram)>;
  using OnRefused = std::function<void(const Address& to, ByteView quoted)>;

  // Port 0 takes any free port. Throws std::system_error, naming the address and the cause.
  UdpSocket(UdpBuffers& buffers, const Address& local, Handler handler);
  ~UdpSocket();

  // Queues a copy. Datagrams for one address keep their order. Never blocks or throws.
  // `hops`, unless 0, is how many routers it may reach.
  void send(const Address& to, ByteView datagram, uint8_t hops = 0);
  // Tells of each "port unreachable", with as much of the datagram as it quotes. Only such a socket
  // also learns that the device's queue was full, which then counts among the send failures.
  void report_errors(OnRefused on_refused);
  // For a sender that probes its paths' sizes: a datagram that does not fit is lost, so that it
  // proves nothing (RFC 8085, section 3.2). One that every path should carry is still fragmented.
  void forbid_fragments();
  // For a socket on a wildcard address that speaks for many of the machine's addresses. The handler
  // may then ask called() for the one to which its datagram was sent, without the port.
  void note_called();
  const Address& called() const { return called_; }
  void send_from(const Address& from, const Address& to, ByteView datagram);
  // For RTP that comes in bursts, and cannot be asked for again. Makes the kernel keep that much of
  // it, as the kernel counts, even where `net.core.rmem_max` allows one socket less.
  void hold_bursts(size_t bytes);
  // Makes the kernel note when each datagram comes, for arrived().
  void note_arrivals();
  // For the handler: when its datagram reached this machine, however long it has waited since.
  Time arrived() const;
  const Address& address() const { return address_; }

 private:
  UdpBuffers& buffers_;
  Address address_;
  Address called_;
  Descriptor fd_;
  Handler handler_;
  OnRefused on_refused_;
  std::unique_ptr<SocketBank> bank_;
  Watch watch_;
};

}  // namespace lanternhall
