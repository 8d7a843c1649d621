#pragma once

#include <thread>

#include "core/gateway/protocol.h"
#include "core/rendezvous/server.h"
#include "runtime/fixtures.h"
#include "runtime/keeper/service.h"
#include "runtime/net/udp_socket.h"
#include "runtime/os/entropy.h"

namespace lanternhall {

class LocalRendezvous {
 public:
  explicit LocalRendezvous(size_t max_calls = RendezvousServer::kDefaultMaxCalls)
      : server_(real_suite(), random_secret(), threads_.of_shard(0), max_calls) {
    threads_.set_handlers({[this](ServerThread& thread, const ServerThread::Arrival& arrival) {
      if (keeper::is_keeper_datagram(arrival.datagram)) return keeper_.handle(arrival);
      if (const auto ask = gateway::read_datagram<gateway::PageAsk>(arrival.datagram))
        return thread.send(arrival.from, gateway::as_datagram(gateway::PageAnswer{ask->nonce}));
      server_.handle_datagram(thread.loop().now(), arrival.from, arrival.datagram);
    }});
  }
  ~LocalRendezvous() {
    threads_.set_handlers({});
    loop_.post([this] { loop_.stop(); });
  }
  std::string address() const { return to_string(threads_.address()); }

 private:
  EventLoop loop_;
  ServerThreads threads_{parse_address("127.0.0.1:0"), 1};
  RendezvousServer server_;
  ScratchFolder scratch_;
  keeper::Folder folder_{scratch_ / "keeper"};
  keeper::Service keeper_{loop_, threads_, folder_, {}, [](const std::string& /*words*/) {}};
  std::jthread thread_{[this] { loop_.run(); }};
};

}  // namespace lanternhall
