#pragma once

#include <thread>

#include "core/rendezvous/server.h"
#include "runtime/fixtures.h"
#include "runtime/keeper/service.h"
#include "runtime/net/udp_socket.h"
#include "runtime/os/entropy.h"

namespace lanternhall {

class LocalRendezvous final : RendezvousServer::Output, keeper::Server::Output {
 public:
  explicit LocalRendezvous(size_t max_calls = RendezvousServer::kDefaultMaxCalls)
      : server_(real_suite(), random_secret(), *this, max_calls) {}
  ~LocalRendezvous() override {
    loop_.post([this] { loop_.stop(); });
  }
  std::string address() const { return to_string(socket_.address()); }

 private:
  void send(const Address& to, ByteView datagram) override { socket_.send(to, datagram); }

  EventLoop loop_;
  UdpBuffers buffers_{loop_};
  RendezvousServer server_;
  ScratchFolder scratch_;
  keeper::Folder folder_{scratch_ / "keeper"};
  keeper::Service keeper_{loop_, folder_, {}, *this, [](const std::string& /*words*/) {}};
  UdpSocket socket_{buffers_, parse_address("127.0.0.1:0"),
                    [this](const Address& from, ByteView datagram) {
                      if (keeper::is_keeper_datagram(datagram))
                        return keeper_.handle_datagram(from, from, datagram);
                      server_.handle_datagram(loop_.now(), from, datagram);
                    }};
  std::jthread thread_{[this] { loop_.run(); }};
};

}  // namespace lanternhall
