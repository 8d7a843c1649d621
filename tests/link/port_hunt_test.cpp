#include "core/link/udp/port_hunt.h"

#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

constexpr Options kCone{.nat = NatKind::kCone};
constexpr Options kSymmetric{.nat = NatKind::kSymmetric};

bool is_try(const Packet& packet) {
  return DatagramKind{packet.bytes[0]} == DatagramKind::kPortTry;
}

size_t direct_links(Mesh& mesh, Node& node) {
  return std::ranges::count_if(mesh.nodes(),
                               [&](Node& other) { return node.path_to(other) == Path::kDirect; });
}

struct Meeting {
  std::vector<Duration> times;
  size_t tries = 0;
};

// A founder and one guest, a hundred times.
Meeting meet(const Options& founder, const Options& guest, size_t servers) {
  Meeting meeting;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (size_t server = servers; server < Mesh::kServers; ++server) mesh.set_server(server, false);
    mesh.tap = [&](const Packet& packet) {
      meeting.tries += is_try(packet);
      return true;
    };
    Node& first = mesh.add(founder);
    mesh.run_for(5s);
    const Time began = mesh.now();
    EXPECT_TRUE(mesh.reaches(mesh.add(guest), first, 40s)) << seed;
    meeting.times.push_back(mesh.now() - began);
  }
  std::ranges::sort(meeting.times);
  testing::Test::RecordProperty("p50_ms", static_cast<int>(meeting.times[50] / 1ms));
  testing::Test::RecordProperty("p95_ms", static_cast<int>(meeting.times[95] / 1ms));
  testing::Test::RecordProperty("tries", static_cast<int>(meeting.tries / 100));
  return meeting;
}

TEST(PortHunt, JoinsAGuestBehindASymmetricNatToAHome) {
  EXPECT_LT(meet(kCone, kSymmetric, 3).times[95], 4s);
}

TEST(PortHunt, JoinsAHomeToAFounderBehindASymmetricNat) {
  EXPECT_LT(meet(kSymmetric, kCone, 3).times[95], 4s);
}

TEST(PortHunt, WorksWhereOneServerCannotTellEitherItsKindOfNat) {
  EXPECT_LT(meet(kCone, kSymmetric, 1).times[95], 6s);
}

TEST(PortHunt, PhonesThatWaitForOneHomeSpendNothingOnEachOther) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (size_t server = 1; server < Mesh::kServers; ++server) mesh.set_server(server, false);
    Node& founder = mesh.add(kCone);
    for (int phone = 0; phone < 11; ++phone) {
      mesh.run_for(500ms);
      mesh.add(kSymmetric);
    }
    EXPECT_TRUE(mesh.run_until([&] { return direct_links(mesh, founder) == 11; }, 75s)) << seed;
  }
}

TEST(PortHunt, OneHomeUsuallyLetsInElevenPhonesWithinOneRenewalOfItsBudget) {
  int prompt = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (size_t server = 1; server < Mesh::kServers; ++server) mesh.set_server(server, false);
    Node& founder = mesh.add(kCone);
    for (int phone = 0; phone < 11; ++phone) {
      mesh.run_for(500ms);
      mesh.add(kSymmetric);
    }
    prompt += mesh.run_until([&] { return direct_links(mesh, founder) == 11; }, 40s);
  }
  EXPECT_GE(prompt, 8);
}

// Of 40 meetings, those in which a home meets both phones within 6 s.
int prompt_meetings_with_waiting_phones() {
  int prompt = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (size_t server = 1; server < Mesh::kServers; ++server) mesh.set_server(server, false);
    mesh.add(kSymmetric);
    mesh.add(kSymmetric);
    mesh.run_for(6s + seed % 4 * 5s);
    Node& home = mesh.add(kCone);
    const auto has_met_both = [&] { return direct_links(mesh, home) == 2; };
    prompt += mesh.run_until(has_met_both, 6s);
    EXPECT_TRUE(mesh.run_until(has_met_both, 40s)) << seed;
  }
  return prompt;
}

TEST(PortHunt, TwoPhonesThatHaveHuntedEachOtherCanStillMeetAHome) {
  EXPECT_GE(prompt_meetings_with_waiting_phones(), 38);
}

// Six phones join four homes, and four of them then move. Of 120 returns, those that take over 6 s.
int slow_returns_after_joins() {
  int slow = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (int home = 0; home < 4; ++home) mesh.add(kCone);
    mesh.run_for(3s);
    for (int phone = 0; phone < 6; ++phone) {
      mesh.add(kSymmetric);
      mesh.run_for(300ms);
    }
    for (size_t phone = 4; phone < 8; ++phone) {
      mesh.run_for(4s);
      Node& mover = mesh.nodes()[phone];
      mover.roam();
      mover.links().on_network_changed();
      slow += !mesh.reaches(mover, mesh.nodes()[0], 6s);
      EXPECT_TRUE(mesh.reaches(mover, mesh.nodes()[0], 30s)) << seed;
    }
  }
  return slow;
}

TEST(PortHunt, AnchorsKeepMappingsForPhonesThatMoveJustAfterOthersHaveJoined) {
  EXPECT_LE(slow_returns_after_joins(), 6);
}

TEST(PortHunt, APhoneThatHasHuntedForOneHostAfterAnotherCanStillRestart) {
  Mesh mesh(1, cheap_suite());
  for (int home = 0; home < 8; ++home) mesh.join(kCone);
  Node& phone = mesh.add(kSymmetric);
  for (size_t host = 0; host < 8; ++host) {
    mesh.run_for(1s);
    phone.links().set_host(mesh.nodes()[host].id());
  }
  phone.kill();
  mesh.run_for(2s);
  phone.start();
  EXPECT_TRUE(mesh.reaches(phone, mesh.nodes()[0], 4s));
}

TEST(PortHunt, FindsPortsThatAreHandedOutInSequenceAtOnce) {
  const Meeting meeting =
      meet(kCone, {.nat = NatKind::kSymmetric, .ports = NatPorts::kSequential}, 3);
  EXPECT_LT(meeting.times[99], 1500ms);
}

TEST(PortHunt, MakesAFewLinksAndRelaysTheRestAndClosesItsSockets) {
  Mesh mesh(1, cheap_suite());
  for (int i = 0; i < 12; ++i) mesh.join(kCone);
  Node& phone = mesh.add(kSymmetric);
  Node& other = mesh.add(kSymmetric);
  mesh.run_for(10s);
  EXPECT_TRUE(mesh.all_in_touch());
  EXPECT_TRUE(mesh.reaches(phone, other));
  EXPECT_THAT(direct_links(mesh, phone), testing::AllOf(testing::Ge(3), testing::Le(5)));
  EXPECT_LE(phone.spare_sockets.size(), 2 * direct_links(mesh, phone));

  mesh.tap = [](const Packet& packet) {
    EXPECT_FALSE(is_try(packet));
    return true;
  };
  mesh.run_for(2min);
  EXPECT_TRUE(mesh.reaches(phone, other));
}

TEST(PortHunt, ReplacesPartnersThatDieAndFollowsEitherSideToANewAddress) {
  Mesh mesh(1, cheap_suite());
  for (int i = 0; i < 8; ++i) mesh.join(kCone);
  Node& phone = mesh.add(kSymmetric);
  mesh.run_for(35s);
  for (Node& node : mesh.nodes()) {
    if (phone.path_to(node) == Path::kDirect) node.kill();
  }
  Node& survivor = *std::ranges::find_if(mesh.nodes(), &Node::running);
  EXPECT_TRUE(mesh.reaches(phone, survivor, 20s));
  mesh.run_for(35s);
  phone.roam();
  EXPECT_TRUE(mesh.reaches(phone, survivor, 10s));
}

TEST(PortHunt, KeepsItsLastMappingsForNobodyWhoDoesNotAnswer) {
  Mesh mesh(1, cheap_suite());
  Node& first_choice = mesh.join({.nat = NatKind::kCone, .uplink_kbps = 50'000});
  Node& home = mesh.join(kCone);
  mesh.run_for(3s);
  first_choice.kill();
  Node& phone = mesh.add({.nat = NatKind::kSymmetric, .ports = NatPorts::kSequential});
  phone.keep_mappings(link::PortHunt::kMostMappings - link::PortHunt::kSockets);
  phone.start();
  EXPECT_TRUE(mesh.reaches(phone, home, 4s));
}

TEST(PortHunt, CardsTellOfEveryPathThoughAHomesIsFull) {
  Mesh mesh(1, cheap_suite());
  Node& home = mesh.add(kCone);
  std::vector<Node*> phones;
  while (phones.size() < Partners::kMost + 3) {
    phones.push_back(&mesh.add({.nat = NatKind::kSymmetric, .ports = NatPorts::kSequential}));
    mesh.run_for(3s);
  }
  const auto profile = [](Node* node) { return node->links().self().profile; };
  for (Node* phone : phones) {
    EXPECT_EQ(phone->path_to(home), Path::kDirect);
    EXPECT_TRUE(can_meet(profile(&home), profile(phone)));
    EXPECT_FALSE(can_meet(profile(phones[0]), profile(phone)));
  }
}

TEST(PortHunt, NeverAimsAtAMemberThatHasNotAgreed) {
  Mesh mesh(1, cheap_suite());
  mesh.add(kCone);
  mesh.run_for(2s);
  mesh.nodes()[0].kill();
  size_t tries = 0;
  mesh.tap = [&](const Packet& packet) { return tries += is_try(packet), true; };
  mesh.add(kSymmetric);
  mesh.run_for(1min);
  EXPECT_EQ(tries, 0U);
}

TEST(PortHunt, StaysWithinItsBudgetWhereNoTryGetsThrough) {
  Mesh mesh(1, cheap_suite());
  std::map<std::array<uint8_t, 16>, std::deque<Time>> tries;
  size_t most = 0;
  mesh.tap = [&](const Packet& packet) {
    if (!is_try(packet)) return true;
    std::deque<Time>& recent = tries[packet.from.ip];
    recent.push_back(mesh.now());
    while (mesh.now() - recent.front() >= 30s) recent.pop_front();
    most = std::max(most, recent.size());
    return false;
  };
  mesh.add(kCone);
  for (int i = 0; i < 4; ++i) mesh.add(kSymmetric);
  mesh.run_for(3min);
  EXPECT_EQ(most, link::PortHunt::kMostMappings);
}

TEST(PortHunt, GoesAheadBesidePublicMembersThatAreTooThinToRelay) {
  for (const uint32_t kbps : {1000, 10'000}) {
    Mesh mesh(1, cheap_suite());
    for (int count = 0; count < 2; ++count) mesh.join({.uplink_kbps = kbps});
    Node& home = mesh.join(kCone);
    Node& phone = mesh.join(kSymmetric);
    phone.links().set_host(home.id());
    mesh.run_for(30s);
    EXPECT_EQ(phone.path_to(home), kbps == 1000 ? Path::kDirect : Path::kRelayed) << kbps;
  }
}

}  // namespace
}  // namespace lanternhall::mesh
