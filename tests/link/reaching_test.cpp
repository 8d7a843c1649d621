#include "core/link/udp/port_hunt.h"
#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

TEST(PortHunts, ARestartStaysWithinTheBudgetOfPortHunts) {
  Mesh mesh(1, cheap_suite());
  Node& home = mesh.add({.nat = NatKind::kCone});
  size_t tries = 0;
  mesh.tap = [&](const Packet& packet) {
    const bool is_try = DatagramKind{packet.bytes[0]} == DatagramKind::kPortTry;
    tries += is_try && packet.from.ip == home.address().ip;
    return !is_try;
  };
  for (int phone = 0; phone < 4; ++phone) mesh.add({.nat = NatKind::kSymmetric});
  mesh.run_for(10s);
  home.start();
  mesh.run_for(20s);
  EXPECT_LE(tries, link::PortHunt::kMostMappings);
  mesh.tap = nullptr;
  EXPECT_TRUE(mesh.reaches(home, mesh.nodes()[1], 1min));
}

TEST(Reflection, ACapturedCardSendsAForgedAddressNoMoreThanItCost) {
  Mesh mesh;
  for (int member = 0; member < 3; ++member) mesh.join();
  const Address elsewhere = Address::v4(99, 99);
  Node& newcomer = mesh.add();
  std::optional<Packet> captured;
  size_t reflected_bytes = 0;
  mesh.tap = [&](const Packet& packet) {
    if (packet.to == elsewhere) reflected_bytes += packet.bytes.size();
    if (packet.from != newcomer.address()) return true;
    if (!captured) captured = packet;
    return false;
  };
  mesh.run_for(100ms);
  newcomer.kill();
  ASSERT_TRUE(captured);
  captured->from = elsewhere;
  mesh.inject(*captured);
  mesh.run_for(30s);
  EXPECT_LE(reflected_bytes, captured->bytes.size());
}

TEST(Reflection, NoRequestOfAWholeJoinDoesMoreFromAnotherAddress) {
  Mesh mesh;
  for (int member = 0; member < 3; ++member) mesh.join();
  std::vector<Packet> captured;
  const Address elsewhere = Address::v4(99, 99);
  size_t reflected_bytes = 0;
  mesh.tap = [&](const Packet& packet) {
    if (rendezvous::read_request(packet.bytes)) captured.push_back(packet);
    if (packet.to == elsewhere) reflected_bytes += packet.bytes.size();
    return true;
  };
  mesh.join();
  ASSERT_GE(captured.size(), 2);
  for (Packet packet : std::vector(captured)) {
    packet.from = elsewhere;
    mesh.inject(packet);
    mesh.run_for(10s);
    EXPECT_LE(std::exchange(reflected_bytes, 0), packet.bytes.size());
  }
}

// Behind a symmetric NAT nobody gets through until it has called them.
TEST(Reaching, APeerThatHearsNobodyCallsThoughWhatItSendsToTheDeadFillsItsUplink) {
  Mesh mesh(1, cheap_suite());
  Node& dead = mesh.join();
  Node& phone = mesh.join({.nat = NatKind::kSymmetric, .uplink_kbps = 100});
  mesh.run_for(3s);
  dead.kill();
  const auto talk = [&](Duration length) {
    for (const Time end = mesh.now() + length; mesh.now() < end; mesh.run_for(5ms)) {
      // Control that is never answered keeps the queue longer than a probe may join.
      while (phone.links().clear_at(dead.id(), Priority::kControl) <= mesh.now() - 100ms)
        phone.say(dead, std::string(100, 'a'));
    }
  };
  talk(5s);
  const Node& newcomer = mesh.add();
  talk(3s);
  EXPECT_EQ(phone.path_to(newcomer), Path::kDirect);
}

TEST(Reaching, ASearchOnAFullUplinkTriesTheNewAddressToo) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Mesh mesh(seed, cheap_suite());
    Node& speaker = mesh.join({.nat = NatKind::kCone, .uplink_kbps = 300});
    Node& mover = mesh.join({.nat = NatKind::kCone});
    const auto talk = [&](Duration length) {
      for (const Time end = mesh.now() + length; mesh.now() < end; mesh.run_for(5ms)) {
        // Heartbeats keep the queue about as long as a probe may join.
        Message heartbeat(Channel::kLog);
        heartbeat.text(std::string(400, 'a'));
        while (speaker.links().clear_at(mover.id(), Priority::kRoutine) <= mesh.now())
          speaker.links().send(mover.id(), heartbeat);
      }
    };
    talk(1s);
    mover.roam();
    mover.links().on_network_changed();
    talk(100ms);
    mover.heard.clear();
    talk(1500ms);
    EXPECT_FALSE(mover.heard.empty()) << "seed " << seed;
  }
}

TEST(Reaching, AMemberWhoseVpnComesUpIsHeardAgainThoughItStillHearsItsOldPath) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (int home = 0; home < 6; ++home) mesh.join({.nat = NatKind::kCone});
    mesh.run_for(20s);
    Node& mover = mesh.nodes()[seed % 6];
    Node& other = mesh.nodes()[(seed + 1) % 6];
    mover.tunnel(seed / 6 % 2 == 0 ? NatKind::kSymmetric : NatKind::kCone);
    if (seed < 12) mover.links().on_network_changed();
    const auto is_heard = [&] {
      for (Node& node : mesh.nodes()) node.say(mover, "media");
      mover.say(other, "hello");
      return !other.heard.empty();
    };
    EXPECT_TRUE(mesh.run_until(is_heard, 8s)) << "seed " << seed;
  }
}

TEST(Reaching, AFurtherHomeBehindACarriersNatFindsTheMemberElsewhere) {
  constexpr Options kBehindCarrier{.nat = NatKind::kCone, .public_ip = 0x0b000001};
  for (size_t host = 1; host <= 8; ++host) {
    Mesh mesh(host, cheap_suite());
    Node& elsewhere = mesh.join({.nat = NatKind::kSymmetric});
    for (int home = 0; home < 8; ++home) {
      Node& added = mesh.add(kBehindCarrier);
      mesh.block(added, added);
      for (Node& node : mesh.nodes()) node.links().set_host(mesh.nodes().back().id());
      ASSERT_TRUE(mesh.reaches(added, elsewhere, 30s)) << "home " << home << ", seed " << host;
      mesh.run_for(40s);
    }
  }
}

}  // namespace
}  // namespace lanternhall::mesh
