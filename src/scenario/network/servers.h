#pragma once

#include <deque>
#include <functional>

#include "core/keeper/model/model_server.h"
#include "core/rendezvous/server.h"
#include "scenario/network/network.h"
#include "scenario/network/server_status.h"

namespace lanternhall::scenario {

// The production rendezvous servers and their keeper, as one call meets them. Calls share no state
// there. The keeper runs only for a call that leaves its log to it.
class Servers {
 public:
  using Send = std::function<void(Station sender, const Address& to, ByteView datagram)>;

  // They have been up for a while.
  Servers(const CallPlan& plan, const CipherSuite& suite, Send send);

  size_t size() const { return machines_.size(); }
  // A server that goes down loses the writes that it has not synced, and then its disk meets its
  // fate.
  void set_up(Time now, size_t server, bool up, DiskFate disk);
  // From each server's next start.
  void set_limits(const keeper::Limits& limits);
  keeper::ServerConfig& keeper_config(size_t server);
  // From now on, a host may raise its call to the latest rules.
  void finalise();
  const ServerStatus& status() const { return status_; }

  // False if the server is down.
  bool receive(Time now, Station server, const Address& from, ByteView datagram);
  void run(Time now);
  Time deadline() const;

 private:
  struct Machine final : RendezvousServer::Output, keeper::Server::Output {
    Machine(Servers& servers, size_t index) : owner(servers), station(kFirstRendezvous + index) {}
    void send(const Address& to, ByteView datagram) override { owner.send_(station, to, datagram); }

    Servers& owner;
    Station station;
    std::optional<RendezvousServer> rendezvous;
    std::optional<keeper::ModelServer> keeper;
  };

  void start_rendezvous(Machine& machine);
  void found_keeper(const CallPlan& plan);

  const CipherSuite& suite_;
  Random random_;
  Send send_;
  std::deque<Machine> machines_;
  ServerStatus status_;
};

}  // namespace lanternhall::scenario
