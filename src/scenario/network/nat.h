#pragma once

#include <absl/container/flat_hash_map.h>

#include "scenario/scenario.h"

namespace lanternhall::scenario {

inline constexpr uint16_t kSocketPort = 7400;
inline constexpr Duration kMappingLifetime = 30s;

// An IPv4 endpoint of the model's own network.
struct Endpoint {
  uint32_t ip = 0;
  uint16_t port = 0;
  friend bool operator==(const Endpoint&, const Endpoint&) = default;
};

// The box in front of one socket. Only outgoing datagrams keep a mapping alive. The sockets behind
// one address have a room each, and a public port says which.
class NatBox {
 public:
  explicit NatBox(NatKind kind, uint16_t room = 0, uint16_t rooms = 1)
      : kind_(kind), room_(room), rooms_(rooms) {}

  static size_t room_of(uint16_t port, size_t rooms) {
    return static_cast<size_t>(port - (port < kFirstMapped ? kSocketPort : kFirstMapped)) % rooms;
  }
  uint16_t socket_port() const { return kSocketPort + (kind_ == NatKind::kNone ? room_ : 0); }

  // The public port from which a datagram to `remote` leaves.
  uint16_t open(Endpoint remote, Time now) {
    if (kind_ == NatKind::kNone) return socket_port();
    Mapping& mapping = mappings_[key(remote)];
    if (kind_ == NatKind::kCone) {
      if (shared_.expires <= now) shared_.port = fresh_port();
      shared_.expires = now + kMappingLifetime;
      mapping = shared_;
    } else {
      if (mapping.expires <= now) mapping.port = fresh_port();
      mapping.expires = now + kMappingLifetime;
    }
    return mapping.port;
  }

  bool admits(Endpoint remote, uint16_t port, Time now) {
    if (kind_ == NatKind::kNone) return port == socket_port();
    // Most datagrams come from where the last one did, and a mapping keeps its port while it lives.
    if (key(remote) != last_remote_ || last_mapping_.expires <= now) {
      const auto found = mappings_.find(key(remote));
      if (found == mappings_.end()) return false;
      last_remote_ = found->first;
      last_mapping_ = found->second;
    }
    return last_mapping_.port == port && now < last_mapping_.expires;
  }

  void forget_all() {
    mappings_.clear();
    shared_ = last_mapping_ = {};
  }

 private:
  static constexpr uint16_t kFirstMapped = 0x8000;

  struct Mapping {
    Time expires = kLongAgo;
    uint16_t port = 0;
  };

  static uint64_t key(Endpoint remote) { return uint64_t{remote.ip} << 16 | remote.port; }
  // Hops about the upper half of the ports, so that guessing the next one does not work.
  uint16_t fresh_port() {
    hop_ = (hop_ * 25'173 + 13'849) % kFirstMapped;
    return kFirstMapped + hop_ % (kFirstMapped / rooms_) * rooms_ + room_;
  }

  NatKind kind_;
  uint16_t room_;
  uint16_t rooms_;
  uint16_t hop_ = 0;
  Mapping shared_;
  uint64_t last_remote_ = 0;
  Mapping last_mapping_;
  absl::flat_hash_map<uint64_t, Mapping> mappings_;
};

}  // namespace lanternhall::scenario
