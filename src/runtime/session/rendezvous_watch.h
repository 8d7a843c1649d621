#pragma once

#include <vector>

#include "core/base/address.h"

namespace lanternhall {

// Notices a rendezvous that does not answer. The call goes on without it, so nothing else would
// tell whoever mistyped its address that nobody can join.
class RendezvousWatch {
 public:
  void watch(const Address& server) { servers_.push_back({server}); }

  // True once for each silence, when it has grown too long for loss to explain.
  bool on_sent(const Address& to) {
    Server* server = find(to);
    return server != nullptr && ++server->unanswered == kTooMany;
  }
  void on_received(const Address& from) {
    if (Server* server = find(from)) server->unanswered = 0;
  }

 private:
  static constexpr uint64_t kTooMany = 7;

  struct Server {
    Address address;
    uint64_t unanswered = 0;
  };

  Server* find(const Address& address) {
    for (Server& server : servers_) {
      if (server.address.port == address.port && server.address == address) return &server;
    }
    return nullptr;
  }

  std::vector<Server> servers_;
};

}  // namespace lanternhall
