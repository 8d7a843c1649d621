#pragma once

#include <deque>
#include <functional>

#include "core/keeper/model/model_server.h"
#include "core/rendezvous/server.h"
#include "scenario/network/network.h"

namespace lanternhall::scenario {

// The production rendezvous servers and their keeper, as one call meets them. Calls share no state
// there. The keeper runs only for a call that leaves its log to it.
class Servers {
 public:
  using Send = std::function<void(Station sender, const Address& to, ByteView datagram)>;

  // They have been up for a while. Every machine of a swarm works out the same beginning, and from
  // then on runs only those for which `is_here` holds.
  Servers(const CallPlan& plan, const CipherSuite& suite, Send send,
          const std::function<bool(size_t server)>& is_here);

  size_t size() const { return machines_.size(); }
  // A server that goes down loses the writes that it has not synced, and then its disk meets its
  // fate.
  void set_up(Time now, size_t server, bool up, DiskFate disk);
  // From each server's next start.
  void set_limits(const keeper::Limits& limits);
  bool is_up(size_t server) const { return machines_[server].is_up; }
  bool any_is_up() const;
  // Enough are up for the keeper to answer. One with a bad disk counts once all have been up.
  bool keeper_is_up() const;
  // A bit for each that counts.
  uint8_t sound() const;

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
    bool is_here = true;
    bool is_up = true;
    bool has_bad_disk = false;
    std::optional<RendezvousServer> rendezvous;
    std::optional<keeper::ModelServer> keeper;
  };

  void start_rendezvous(Machine& machine);
  void found_keeper(const CallPlan& plan);

  const CipherSuite& suite_;
  Random random_;
  Send send_;
  std::deque<Machine> machines_;
  size_t keepers_;  // two servers make no quorum, so then only the first keeps logs
};

}  // namespace lanternhall::scenario
