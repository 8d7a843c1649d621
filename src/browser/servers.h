#pragma once

#include <map>

#include "browser/carrier/connections.h"
#include "browser/gateway_client.h"
#include "session/invite.h"

namespace lanternhall::browser {

// The rendezvous servers that a page talks to. Server 0 is whichever first answers under the
// page's own name, and it names the others.
class Servers {
 public:
  Servers(WebSocket& socket, std::string host_name, const Secret& token, uint64_t seed);

  // The core knows a server by this address, which is from the range that RFC 6666 sets aside for
  // what must never be routed.
  static constexpr Address address_of(size_t server) {
    return {.ip = {1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1},
            .port = static_cast<uint16_t>(server + 1)};
  }

  // These hold once server 0 has welcomed the page.
  bool wants_token() const { return wants_token_; }
  const IceServers& ice_servers() const { return ice_servers_; }
  size_t size() const { return listed_.size(); }
  bool has_grown() const { return has_grown_; }
  // As `start --rendezvous` takes them.
  std::string names() const;
  // In the invite's order, since that decides which of them hold the call.
  std::vector<Address> addresses_for(const Invite& invite) const;

  // False if it is no server's address.
  bool send(Time now, const Address& to, ByteView datagram);
  // Through each, since the receiver may be connected to any.
  void send(const gateway::Signal& signal);

  // As in GatewayClient.
  bool is_up(size_t server) const { return clients_.at(server).is_up(); }
  void reconnect(Time now);
  void on_open(size_t server) { clients_.at(server).on_open(); }
  void on_closed(Time now, size_t server) { clients_.at(server).on_closed(now); }
  std::optional<gateway::Message> on_message(Time now, size_t server, ByteView bytes);
  void on_timer(Time now);
  Time deadline() const;

 private:
  struct Turn {
    std::vector<std::string> urls;
    std::string user;
    std::string password;
    RelayMapping mapping;
  };
  struct Listed {
    std::string name;  // HOST:PORT
    size_t server = 0;
  };

  void meet_others(Time now, const gateway::Welcome& welcome);
  void take_ice_servers(size_t server, const gateway::Welcome& welcome);

  WebSocket& socket_;
  std::string host_name_;
  Secret token_;
  uint64_t seed_;
  std::vector<GatewayClient> clients_;
  std::vector<Listed> listed_;  // in the operator's order
  bool wants_token_ = false;
  bool has_grown_ = false;
  std::map<size_t, Turn> turns_;  // by the server that offers it, and may die with it
  IceServers ice_servers_;
};

}  // namespace lanternhall::browser
