#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

// As in a page, nothing passes until a connection has been made. The first is to whoever the
// rendezvous names, and any other takes an exchange of tickets through a member.
class TicketCarrier final : public link::Carrier {
 public:
  explicit TicketCarrier(const link::CarrierParts& parts) : parts_(parts) {}

  void want(const Node& other) {
    wanted_ = other.id();
    parts_.paths.search(*parts_.directory.current(wanted_));
  }
  void close(const Node& other) {
    wanted_ = kNobody;
    connections.erase(other.address());
    parts_.paths.on_down(other.address());
  }

  void describe(link::Details& ours) const override {
    ours.outside = parts_.context.config.local_addresses.front();
    ours.profile.nat = Nat::kSymmetric;
  }
  Addresses connect(link::Link& link) override {
    const Address& address = link.card.details.outside;
    if (connections.empty() && link.profile().nat == Nat::kOpen) connections.insert(address);
    Addresses addresses;
    if (connections.contains(address)) {
      addresses.push_back(address);
    } else if (link.id == wanted_) {
      parts_.sender.send_ticket(link, Bytes(kTicketBytes, kOffer));
    }
    return addresses;
  }
  void disconnect(link::Link& /*link*/) override { ++disconnects; }
  void on_ticket(link::Link& link, ByteView ticket) override {
    EXPECT_EQ(ticket.size(), kTicketBytes);
    if (ticket.back() == kOffer) parts_.sender.send_ticket(link, Bytes(kTicketBytes, kAnswer));
    connections.insert(link.card.details.outside);
    parts_.paths.on_up(link, link.card.details.outside);
  }
  bool send(const Address& to, ByteView datagram, Cargo cargo, uint8_t /*hops*/) override {
    if (!is_connected(to)) return false;
    largest_sent = std::max(largest_sent, datagram.size() + link::ip_and_udp_bytes(to));
    parts_.context.driver.send(to, datagram, cargo);
    return true;
  }
  bool receive(const Address& from, ByteView /*datagram*/) override { return !is_connected(from); }
  size_t largest_packet(const Address& /*to*/) const override { return flow::kLeastMtu; }

  std::set<Address> connections;
  size_t largest_sent = 0;
  int disconnects = 0;

 private:
  static constexpr size_t kTicketBytes = 1400;  // so that it goes in two pieces
  static constexpr uint8_t kOffer = 1;
  static constexpr uint8_t kAnswer = 2;

  bool is_connected(const Address& address) const {
    return connections.contains(address) ||
           std::ranges::count(parts_.context.config.rendezvous, address) > 0;
  }

  link::CarrierParts parts_;
  MemberId wanted_ = kNobody;
};

class AnotherCarrier : public testing::Test {
 protected:
  Node& join_page() { return mesh.join({.make_carrier = &make_carrier}); }
  bool both_have(Path path, Duration within) {
    return mesh.run_until([&] { return bo.path_to(cy) == path && cy.path_to(bo) == path; }, within);
  }

  Mesh mesh;
  std::vector<TicketCarrier*> carriers;
  link::MakeCarrier make_carrier = [this](const link::CarrierParts& parts) {
    auto carrier = std::make_unique<TicketCarrier>(parts);
    carriers.push_back(carrier.get());
    return carrier;
  };
  Node& ada = mesh.join();
  Node& bo = join_page();
  Node& cy = join_page();
};

TEST_F(AnotherCarrier, ReachesEveryoneThroughItsOneConnection) {
  for (int more = 0; more < 14; ++more) join_page();
  mesh.run_for(1min);
  for (Node& other : mesh.nodes()) {
    if (&other == &bo) continue;
    EXPECT_EQ(bo.path_to(other), &other == &ada ? Path::kDirect : Path::kRelayed);
    EXPECT_TRUE(mesh.reaches(bo, other));
  }
  EXPECT_EQ(carriers[0]->connections.size(), 1);
}

TEST_F(AnotherCarrier, ConnectsByTicketsThroughAMemberWhileNoRendezvousRuns) {
  for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, false);
  bo.links();
  carriers[0]->want(cy);
  EXPECT_TRUE(both_have(Path::kDirect, 300ms));
  ada.kill();
  EXPECT_TRUE(mesh.reaches(bo, cy));
}

TEST_F(AnotherCarrier, GoesBackToARelayAsSoonAsAConnectionIsDown) {
  carriers[0]->want(cy);
  ASSERT_TRUE(both_have(Path::kDirect, 1s));
  mesh.run_for(3s);
  bo.links();
  carriers[0]->close(cy);
  EXPECT_TRUE(both_have(Path::kRelayed, 150ms));
  EXPECT_TRUE(mesh.reaches(cy, bo));
}

TEST_F(AnotherCarrier, IsNotToldToDisconnectWhileItSaysThatASpareConnectionIsDown) {
  carriers[0]->want(cy);
  ASSERT_TRUE(both_have(Path::kDirect, 1s));
  mesh.run_for(5s);
  for (uint64_t member = 1; member <= 100; ++member)
    bo.set_row({.member = MemberId{member}, .is_present = true});
  carriers[0]->close(cy);
  EXPECT_EQ(carriers[0]->disconnects, 0);
  mesh.run_for(1s);
  EXPECT_EQ(carriers[0]->disconnects, 1);
}

TEST_F(AnotherCarrier, IsSentNothingLargerThanItTakes) {
  const std::string text(kMaxMessageBytes - 10, 'x');
  for (int round = 0; round < 20; ++round) {
    bo.say(ada, text);
    mesh.run_for(200ms);
  }
  EXPECT_EQ(std::ranges::count(ada.heard, text), 20);
  EXPECT_LE(carriers[0]->largest_sent, flow::kLeastMtu);
}

}  // namespace
}  // namespace lanternhall::mesh
