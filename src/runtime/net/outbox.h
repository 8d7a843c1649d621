#pragma once

#include <sys/socket.h>

#include <memory>

#include "core/boundary/driver.h"
#include "runtime/net/control_messages.h"

namespace lanternhall {

// Collects one socket's datagrams and sends them in one system call. Datagrams of one size for one
// address, such as a video frame for a child, cross the kernel as a single train (GSO).
class Outbox {
 public:
  // A datagram for another socket flushes what is queued first. A wildcard `from` is the kernel's
  // choice.
  void add(int fd, int family, const Address& from, const Address& to, ByteView datagram,
           uint8_t hops);
  void flush();

  uint64_t failures() const { return failures_; }

 private:
  static constexpr size_t kCapacity = 256;
  static constexpr size_t kArenaBytes = kCapacity * kMaxDatagramBytes;

  struct Queued {
    iovec bytes;
    size_t next;  // in its train
  };

  // Segments of one size, of which only the last may be shorter.
  struct Train {
    Address from;
    Address to;
    size_t segment_bytes;
    size_t total_bytes;
    size_t count;
    size_t first;
    size_t last;
    uint8_t hops;
    SocketAddress name;
    ControlBuffer control;
  };

  Train* train_for(const Address& from, const Address& to, size_t bytes, uint8_t hops);
  void describe(Train& train, iovec* vectors, msghdr& message);
  void recover(Train& train, msghdr message, int error);

  int fd_ = -1;
  int family_ = AF_INET;
  uint64_t failures_ = 0;
  size_t arena_used_ = 0;
  size_t queued_count_ = 0;
  size_t train_count_ = 0;
  std::unique_ptr<uint8_t[]> arena_ = std::make_unique_for_overwrite<uint8_t[]>(kArenaBytes);
  std::array<Queued, kCapacity> queued_{};
  std::array<Train, kCapacity> trains_{};
  std::array<iovec, kCapacity> vectors_{};
  std::array<mmsghdr, kCapacity> messages_{};
};

}  // namespace lanternhall
