#pragma once

#include <memory>
#include <vector>

#include "core/base/address.h"
#include "core/base/shards.h"
#include "core/base/time.h"
#include "core/crypto/cipher_suite.h"

namespace lanternhall {

namespace rendezvous {
class Rooms;
}

// Totals since the server started, and what it holds now.
struct RendezvousCounters {
  uint64_t requests = 0;  // every datagram handled, bad ones included
  uint64_t lookups = 0;
  uint64_t refreshes = 0;
  uint64_t introductions = 0;
  uint64_t malformed_dropped = 0;
  uint64_t refused_full = 0;
  uint64_t shed = 0;  // requests left unanswered while it was behind
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t calls = 0;
};

// Maps a call's id to a few members, and introduces newcomers to them. It has no socket, clock or
// timer: old entries go as datagrams arrive. To restart one, construct it afresh.
class RendezvousServer {
 public:
  class Output {
   public:
    virtual ~Output() = default;
    // The view is valid only until this returns.
    virtual void send(const Address& to, ByteView datagram) = 0;
  };

  static constexpr size_t kDefaultMaxCalls = 500'000;

  // `entropy` is fresh for each run. Memory grows with the calls held, up to `max_calls`.
  RendezvousServer(const CipherSuite& suite, const Secret& entropy, Output& output,
                   size_t max_calls = kDefaultMaxCalls, size_t shards = 1);
  ~RendezvousServer();

  void handle_datagram(Time now, const Address& from, ByteView datagram) {
    handle_datagram(now, from, datagram, output_, Pace::kKeepingUp);
  }
  // This form may be called from several threads. Those that keep to their own shards seldom wait
  // for each other.
  void handle_datagram(Time now, const Address& from, ByteView datagram, Output& output, Pace pace);
  // Expires old entries in shards that get no datagrams.
  void forget_ended_calls(Time now);
  RendezvousCounters counters() const;

 private:
  class Desk;

  Output& output_;
  std::unique_ptr<rendezvous::Rooms> rooms_;
  std::vector<std::unique_ptr<Desk>> desks_;
};

}  // namespace lanternhall
