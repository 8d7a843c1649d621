#pragma once

#include <map>

#include "browser/carrier/connections.h"
#include "browser/gateway_client.h"
#include "session/groups.h"
#include "session/invite.h"

namespace lanternhall::browser {

// The rendezvous servers that a page talks to. They are those of one group. If there are no groups,
// server 0 is whichever first answers under the page's own name, and it names the others.
//
// A socket costs a server memory and pings, so the page holds few. One opens when a datagram is
// sent to its server, and closes some time after the last. Only the host, its deputies, the anchors
// and newcomers send any. Beyond those, the page stands by at one server, so that signals reach it.
// All members of a call try the servers for that in the same order, and so meet at the same one.
class Servers {
 public:
  Servers(WebSocket& socket, std::string host_name, const Secret& token, uint64_t seed, Time now);

  // The core knows a server by this address, which is from the range that RFC 6666 sets aside for
  // what must never be routed.
  static constexpr Address address_of(size_t server) {
    return {.ip = {1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1},
            .port = static_cast<uint16_t>(server + 1)};
  }

  // Before the call begins. False if the page talks to that group already.
  bool turn_to(Time now, const Group& group);

  // These hold once a server has welcomed the page.
  bool wants_token() const { return wants_token_; }
  const IceServers& ice_servers() const { return ice_servers_; }
  size_t size() const { return listed_.size(); }
  bool has_grown() const { return has_grown_; }
  // As `start --rendezvous` takes them.
  std::string names() const;
  bool is_named_by(const Invite& invite) const;
  // In the invite's order, since that decides which of them hold the call.
  std::vector<Address> addresses_for(const Invite& invite) const;

  // Decides where the page stands by. Until then that is server 0.
  void set_call(Time now, uint64_t call);
  // Its user is waiting, so it reconnects as soon as it can.
  void set_in_trouble(Time now, bool is_in_trouble);

  // False if it is no server's address.
  bool send(Time now, const Address& to, ByteView datagram);
  // Signals are most of what a join costs the servers. So one for a page goes only to the server
  // where the call's members stand by, while all is well and the receiver answers. Any other goes
  // through each socket that is open.
  void send(Time now, const gateway::Signal& signal);
  void send(size_t server, const gateway::Statistic& statistic) {
    clients_.at(server).send(statistic);
  }

  // As in GatewayClient.
  bool is_up(size_t server) const { return clients_.at(server).is_up(); }
  // Most of the servers' last connections or attempts have not failed.
  bool has_quorum() const;
  bool is_failing(size_t server) const { return clients_.at(server).is_failing(); }
  // The page has lost that socket, and cannot do without it.
  bool is_missed(size_t server) const;
  void reconnect(Time now);
  void on_open(size_t server) { clients_.at(server).on_open(); }
  void on_closed(Time now, size_t server);
  std::optional<gateway::Message> on_message(Time now, size_t server, ByteView bytes);
  void on_timer(Time now);
  Time deadline() const;

 private:
  struct Turn {
    std::vector<std::string> urls;
    std::string user;
    std::string password;
    RelayMapping mapping;
    Time renew_at;
  };
  struct Listed {
    std::string name;  // HOST:PORT
    size_t server = 0;
  };

  // The signals that have been sent to one page since it last sent one.
  struct Unanswered {
    Time first;
    Time last;
  };

  bool is_overdue(Time now, const Address& receiver);
  void note_signal(Time now, size_t server, const Address& sender);
  void meet_others(const gateway::Welcome& welcome);
  std::vector<size_t> standby_order() const;
  void review(Time now);
  void take_ice_servers(Time now, size_t server, const gateway::Welcome& welcome);

  WebSocket& socket_;
  std::string host_name_;
  Secret token_;
  uint64_t seed_;
  std::vector<GatewayClient> clients_;
  std::array<Time, gateway::kMostServers> in_use_until_;
  std::optional<uint64_t> call_;
  bool is_in_trouble_ = false;
  Time review_at_ = kLongAgo;
  std::vector<Listed> listed_;  // in the operator's order
  std::map<Address, Unanswered> unanswered_;
  bool wants_token_ = false;
  bool has_grown_ = false;
  std::map<size_t, Turn> turns_;  // by the server that offers it, and may die with it
  IceServers ice_servers_;
};

}  // namespace lanternhall::browser
