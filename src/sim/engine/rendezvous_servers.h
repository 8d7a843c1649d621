#pragma once

#include <deque>

#include "core/rendezvous/server.h"
#include "sim/engine/world.h"

namespace lanternhall::sim {

// The production rendezvous servers, as one call meets them. Calls share no state there.
class RendezvousServers {
 public:
  RendezvousServers(const scenario::CallPlan& plan, const CipherSuite& suite, World& world)
      : random_(plan.random(scenario::Purpose::kRendezvous)), suite_(suite), world_(world) {
    set_up(true);
  }

  void set_up(bool up) {
    servers_.clear();
    for (size_t n = 0; up && n < scenario::kRendezvousServers; ++n) {
      servers_.emplace_back(*this, scenario::kFirstRendezvous + n);
    }
  }

  // False if the server is down.
  bool receive(Datagram& datagram) {
    if (servers_.empty()) return false;
    servers_[datagram.route.receiver - scenario::kFirstRendezvous].logic.handle_datagram(
        world_.now + kUptime, datagram.route.source(), datagram.bytes());
    return true;
  }

 private:
  static constexpr Duration kUptime = 1h;

  struct Server final : RendezvousServer::Output {
    Server(RendezvousServers& owner, scenario::Station place)
        : world(owner.world_),
          station(place),
          logic(owner.suite_, scenario::draw_secret(Random(owner.random_.next())), *this) {}

    void send(const Address& to, ByteView datagram) override {
      world.send(station, to, datagram, Cargo::kControl);
    }

    World& world;
    scenario::Station station;
    RendezvousServer logic;
  };

  Random random_;
  const CipherSuite& suite_;
  World& world_;
  std::deque<Server> servers_;
};

}  // namespace lanternhall::sim
