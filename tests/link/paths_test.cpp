#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

using testing::HasSubstr;

constexpr Options kOpen{};
constexpr Options kCone{.nat = NatKind::kCone};
// No port hunt gets through it.
constexpr Options kSymmetric{.nat = NatKind::kSymmetric, .ports = NatPorts::kScarce};

TEST(Paths, MembersLearnTheirKindOfNatAndTellTheOthers) {
  Mesh mesh;
  Node& open = mesh.join(kOpen);
  Node& cone = mesh.join(kCone);
  Node& symmetric = mesh.join(kSymmetric);
  EXPECT_EQ(cone.contact(open)->profile.nat, Nat::kOpen);
  EXPECT_EQ(symmetric.contact(cone)->profile.nat, Nat::kCone);
  EXPECT_EQ(cone.contact(symmetric)->profile.nat, Nat::kSymmetric);
}

TEST(Paths, AMemberThatGotInBeforeAnyServerAnsweredStillLearnsThatItHasNoNat) {
  Mesh mesh;
  for (int i = 0; i < 8; ++i) mesh.join(kCone);
  Node& open = mesh.add(kOpen);
  mesh.tap = [&](const Packet& packet) {
    return packet.to != open.address() ||
           DatagramKind{packet.bytes[0]} != DatagramKind::kRendezvousReply;
  };
  mesh.run_for(100ms);
  mesh.tap = nullptr;
  mesh.run_for(500ms);
  EXPECT_EQ(open.links().self().profile.nat, Nat::kOpen);
}

TEST(Paths, EveryPairGoesDirectWhereItsNatsAllowAndElseThroughAMember) {
  Mesh mesh;
  for (const Options& options : {kOpen, kCone, kSymmetric, kCone, kOpen, kSymmetric, kCone}) {
    mesh.join(options);
  }
  for (Node& a : mesh.nodes()) {
    for (Node& b : mesh.nodes()) {
      if (&a == &b) continue;
      const auto [kinder, harsher] = std::minmax(a.options.nat, b.options.nat);
      const bool direct = kinder == NatKind::kNone || harsher == NatKind::kCone;
      EXPECT_EQ(a.path_to(b), direct ? Path::kDirect : Path::kRelayed);
      EXPECT_EQ(a.contact(b)->round_trip, (direct ? 2 : 4) * kOneWay);
      EXPECT_TRUE(mesh.reaches(a, b));
    }
  }
}

TEST(Paths, QuietLinksStayPunchedThroughLoss) {
  Mesh mesh;
  for (int i = 0; i < 6; ++i) mesh.join(kCone);
  mesh.loss = 0.2;
  mesh.run_for(5min);
  mesh.loss = 0;
  for (Node& a : mesh.nodes()) {
    for (Node& b : mesh.nodes()) {
      if (&a != &b) a.say(b, "once");
    }
  }
  mesh.run_for(2 * kOneWay);
  for (Node& node : mesh.nodes()) EXPECT_EQ(node.heard.size(), 5);
}

TEST(Paths, TheLargestMessagePassesARelayAndTheBudgetFitsTheSmallestIpv6Packet) {
  Mesh mesh;
  mesh.join(kOpen);
  Node& a = mesh.join(kSymmetric);
  Node& b = mesh.join(kSymmetric);
  size_t largest = 0;
  mesh.tap = [&](const Packet& packet) { return largest = std::max(largest, packet.bytes.size()); };
  a.say(b, std::string(kMessageBudget - 2, 'x'));
  mesh.run_for(2 * kOneWay);
  EXPECT_LE(largest + 48, 1280);
  a.say(b, std::string(kMaxMessageBytes - 2, 'x'));
  mesh.run_for(2 * kOneWay);
  EXPECT_EQ(b.heard.size(), 2);
}

TEST(Paths, ARelayCarriesNoMoreThanItsUplinkAndItsOwnMessagesGoFirst) {
  Mesh mesh;
  Node& relay = mesh.join({.uplink_kbps = 1000});
  Node& a = mesh.join(kSymmetric);
  Node& b = mesh.join(kSymmetric);
  for (int ms = 0; ms < 2000; ++ms) {
    a.say(b, std::string(1000, 'x'));
    if (ms % 20 == 0) relay.say(a, "its own");
    mesh.run_for(1ms);
  }
  mesh.run_for(100ms);
  const size_t kbps = b.heard.size() * 8 / 2;
  EXPECT_GT(kbps, 700);
  EXPECT_LT(kbps, 1000);
  EXPECT_EQ(a.heard.size(), 100);
}

TEST(Paths, ADeadRelayIsReplaced) {
  Mesh mesh;
  Node& first = mesh.join(kOpen);
  Node& a = mesh.join(kSymmetric);
  Node& b = mesh.join(kCone);
  mesh.join(kOpen);
  first.kill();
  EXPECT_TRUE(mesh.reaches(a, b, 800ms));
  EXPECT_TRUE(mesh.reaches(b, a));
}

TEST(Paths, ABusyRelayedPathMovesToAMemberThatIsHeardWithoutAsking) {
  Mesh mesh;
  Node& first = mesh.join(kOpen);
  Node& speaker = mesh.join(kSymmetric);
  Node& host = mesh.join(kCone);
  Node& parent = mesh.join({.uplink_kbps = 5000});
  for (int tick = 0; tick < 100; ++tick) {
    if (tick == 50) first.kill();
    if (first.running()) first.say(speaker, "feed");
    parent.say(speaker, "feed");
    speaker.say(host, "audio");
    host.say(speaker, "report");
    mesh.run_for(20ms);
  }
  mesh.run_for(2 * kOneWay);
  EXPECT_GE(host.heard.size(), 100 - 160ms / 20ms);
  EXPECT_LT(host.heard.size(), 100);
}

TEST(Paths, ADirectPathThatFailsOneWayIsRelayedUntilItWorksAgain) {
  Mesh mesh;
  mesh.join(kOpen);
  Node& a = mesh.join(kOpen);
  Node& b = mesh.join(kOpen);
  mesh.block(a, b);
  EXPECT_TRUE(mesh.reaches(a, b, 4s));
  mesh.run_for(30s);
  EXPECT_EQ(a.path_to(b), Path::kRelayed);
  EXPECT_TRUE(mesh.reaches(b, a));
  mesh.heal();
  mesh.run_for(30s);
  EXPECT_EQ(a.path_to(b), Path::kDirect);
  EXPECT_EQ(b.path_to(a), Path::kDirect);
}

TEST(Paths, AMemberThatHearsButIsNotHeardTakesARelay) {
  Mesh mesh;
  mesh.join(kOpen);
  Node& speaker = mesh.join(kCone);
  Node& host = mesh.join(kCone);
  for (int tick = 0; tick < 1000; ++tick) {
    if (tick == 50) mesh.block(speaker, host);
    speaker.say(host, "audio");
    host.say(speaker, "feed");
    mesh.run_for(20ms);
  }
  mesh.run_for(2 * kOneWay);
  EXPECT_GE(host.heard.size(), 1000 - 1s / 20ms);
  EXPECT_EQ(speaker.heard.size(), 1000);
}

TEST(Paths, AnUnheardMemberThatSendsOnlyNowAndThenTakesARelay) {
  Mesh mesh;
  mesh.join(kOpen);
  Node& leaf = mesh.join(kCone);
  Node& host = mesh.join(kCone);
  for (int tick = 0; tick < 200; ++tick) {
    if (tick == 20) mesh.block(host, leaf);
    if (tick % 10 == 0) leaf.say(host, "report");
    host.say(leaf, "entries");
    mesh.run_for(100ms);
  }
  EXPECT_GE(leaf.heard.size(), 200 - 3s / 100ms);
}

struct Roam {
  Options mover;
  Options first;
  Duration within;
};

class Roaming : public testing::TestWithParam<Roam> {};

TEST_P(Roaming, AMemberIsFollowedToItsNewAddressAsTheSameRun) {
  Mesh mesh;
  Node& first = mesh.join(GetParam().first);
  for (int i = 0; i < 4; ++i) mesh.join(kCone);
  Node& partner = mesh.join(kCone);
  Node& mover = mesh.join(GetParam().mover);
  mesh.run_for(3s);
  ASSERT_TRUE(mesh.reaches(partner, mover));
  const Path before = partner.path_to(mover);

  mover.roam();
  EXPECT_TRUE(mesh.reaches(partner, mover, GetParam().within));
  mesh.run_for(2s);
  EXPECT_EQ(partner.path_to(mover), before);
  for (Node& other : mesh.nodes())
    EXPECT_TRUE(&other == &mover || mesh.reaches(other, mover, 50ms));
  EXPECT_THAT(first.restarts, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Paths, Roaming,
                         testing::Values(Roam{kOpen, kOpen, 700ms}, Roam{kCone, kOpen, 700ms},
                                         Roam{kSymmetric, kOpen, 700ms},
                                         Roam{kCone, kCone, 1600ms}));

TEST(Paths, AMemberThatIsToldOfItsMoveDoesNotWaitForSilence) {
  Mesh mesh;
  for (int i = 0; i < 8; ++i) mesh.join(kCone);
  for (Node& mover : mesh.nodes()) {
    Node& partner = mesh.nodes()[&mover == &mesh.nodes()[0] ? 1 : 0];
    mesh.run_for(3s);
    mover.roam();
    mover.links().on_network_changed();
    EXPECT_TRUE(mesh.reaches(partner, mover, 600ms));
  }
}

TEST(Paths, AWholeCallThatRoamsAtOnceComesTogether) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (int i = 0; i < 10; ++i) mesh.join(kCone);
    for (Node& node : mesh.nodes()) node.roam();
    mesh.run_for(3500ms);
    for (Node& a : mesh.nodes()) {
      for (Node& b : mesh.nodes()) ASSERT_TRUE(&a == &b || (a.say(b, "here")));
    }
    mesh.run_for(2 * kOneWay);
    for (Node& node : mesh.nodes()) ASSERT_EQ(node.heard.size(), 9) << "seed " << seed;
  }
}

TEST(Paths, ANatThatForgetsItsMappingsIsNotTakenForASymmetricOne) {
  Mesh mesh;
  mesh.join(kOpen);
  Node& partner = mesh.join(kCone);
  Node& node = mesh.join(kCone);
  node.rebind();
  mesh.run_for(3s);
  EXPECT_EQ(node.links().self().profile.nat, Nat::kCone);
  EXPECT_EQ(partner.path_to(node), Path::kDirect);
  EXPECT_TRUE(mesh.reaches(partner, node, 50ms));
}

TEST(Paths, AMemberComesBackFromALongSleepAfterTheOthersHaveDroppedItsKeys) {
  Mesh mesh;
  for (int i = 0; i < 4; ++i) mesh.join(kCone);
  Node& sleeper = mesh.join(kCone);
  sleeper.asleep = true;
  mesh.run_for(15min);
  EXPECT_EQ(mesh.nodes()[0].contact(sleeper), nullptr);
  sleeper.asleep = false;
  EXPECT_TRUE(mesh.run_until([&] { return mesh.all_in_touch(); }, 2s));
  for (Node& other : mesh.nodes()) EXPECT_TRUE(&other == &sleeper || mesh.reaches(other, sleeper));
}

TEST(Paths, LossIsMeasuredAndLentToQuietLinks) {
  Mesh mesh;
  Node& a = mesh.join();
  Node& b = mesh.join();
  Node& quiet = mesh.join();
  const auto talk = [&] {
    for (int i = 0; i < 3000; ++i) {
      a.say(b, "x");
      mesh.run_for(10ms);
    }
  };
  mesh.loss = 0.2;
  talk();
  EXPECT_NEAR(b.contact(a)->loss, 0.2, 0.05);
  EXPECT_NEAR(b.contact(quiet)->loss, 0.2, 0.05);
  mesh.loss = 0;
  talk();
  EXPECT_LT(b.contact(a)->loss, 0.001);
}

TEST(Paths, ASilentMemberLosesItsPathAndKeepsItsLastHeard) {
  Mesh mesh;
  Node& a = mesh.join();
  Node& b = mesh.join();
  mesh.join();
  ASSERT_TRUE(mesh.reaches(b, a));
  b.kill();
  mesh.run_for(kOneWay);
  const Time heard = a.contact(b)->last_heard;
  EXPECT_TRUE(mesh.run_until([&] { return !a.say(b, "there?"); }, 4s));
  EXPECT_EQ(a.contact(b)->last_heard, heard);
  EXPECT_EQ(a.links().trouble().text, "");
}

TEST(Paths, ANewUplinkFigureReachesEveryone) {
  Mesh mesh;
  Node& a = mesh.join({.uplink_kbps = 0});
  Node& b = mesh.join();
  const uint32_t before_kbps = b.contact(a)->profile.uplink_kbps;
  a.links().measure_up_to(20'000);
  mesh.run_for(1s);
  EXPECT_GE(a.links().budget().kbps, 20'000);
  EXPECT_GT(a.links().budget().room_kbps, before_kbps);
  EXPECT_EQ(b.contact(a)->profile.uplink_kbps, a.links().budget().room_kbps);
}

TEST(Trouble, NamesTheCause) {
  Mesh mesh;
  mesh.join(kCone);
  Node& symmetric = mesh.add(kSymmetric);
  Node& stranger = mesh.add({.invite = {2}});
  mesh.run_for(5s);
  EXPECT_THAT(symmetric.links().trouble().text, HasSubstr("this peer is behind a symmetric NAT"));
  EXPECT_THAT(mesh.nodes()[0].links().trouble().text, HasSubstr("a member behind a symmetric NAT"));
  EXPECT_THAT(stranger.links().trouble().text, HasSubstr("knows no other member"));
  mesh.loss = 1;
  mesh.run_for(5s);
  EXPECT_THAT(stranger.links().trouble().text, HasSubstr("nor the rendezvous answers"));
}

}  // namespace
}  // namespace lanternhall::mesh
