#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

constexpr Options kCone{.nat = NatKind::kCone};

// A quarter have no NAT, and one in twenty a symmetric one.
void fill(Mesh& mesh, size_t size) {
  for (size_t i = 0; i < size; ++i) {
    const NatKind nat = i % 20 == 19 ? NatKind::kSymmetric : NatKind::kCone;
    mesh.add({.nat = i % 4 == 1 ? NatKind::kNone : nat});
    mesh.run_for(Duration(5s) / size);
  }
}

TEST(Finding, TheLargestFullMeshAllReachEachOtherThroughLoss) {
  Mesh mesh(1, cheap_suite());
  mesh.loss = 0.2;
  fill(mesh, link::Directory::kLargestMesh);
  mesh.run_for(15s);
  EXPECT_TRUE(mesh.all_in_touch());
}

TEST(Finding, ACallOf128AllReachEachOtherThroughLossOverFewLinks) {
  Mesh mesh(1, cheap_suite());
  mesh.loss = 0.2;
  fill(mesh, 128);
  for (Node& member : mesh.nodes()) {
    const GuestTable::Row row{
        .member = member.id(), .newest_run = member.links().self().boot, .is_present = true};
    for (Node& node : mesh.nodes()) node.set_row(row);
  }
  const Node& root = mesh.nodes()[1];
  const auto follow_root = [&] {
    for (Node& node : mesh.nodes()) node.follow_root(root);
  };
  for (int second = 0; second < 15; ++second) {
    follow_root();
    mesh.run_for(1s);
  }
  EXPECT_TRUE(mesh.all_in_touch());
  for (size_t i = 0; i < 128; ++i) {
    follow_root();
    Node& node = mesh.nodes()[i];
    EXPECT_TRUE(&node == &root || node.links().neighbours().size() <= 30) << i;
    EXPECT_TRUE(mesh.reaches(node, mesh.nodes()[127 - i], 2s)) << i;
  }
}

TEST(Finding, KeepingACallOf60LinkedTakesUnderOnePercentOfAMegabit) {
  Mesh mesh(1, cheap_suite());
  fill(mesh, 60);
  mesh.run_for(10s);
  ASSERT_TRUE(mesh.all_in_touch());
  std::map<std::array<uint8_t, 16>, size_t> bytes;
  mesh.tap = [&](const Packet& packet) {
    return bytes[packet.from.ip] += packet.bytes.size() + 28;
  };
  mesh.run_for(60s);
  size_t total = 0;
  for (Node& node : mesh.nodes()) {
    EXPECT_LT(bytes[node.address().ip] * 8 / 60, 10'000);
    total += bytes[node.address().ip];
  }
  RecordProperty("mean_bits_per_second", static_cast<int>(total * 8 / 60 / 60));
}

TEST(Finding, NewcomersBehindNatsReachTheCreatorQuicklyThroughLoss) {
  std::vector<Duration> times;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (int i = 0; i < 8; ++i) mesh.join(kCone);
    mesh.loss = 0.2;
    const Time began = mesh.now();
    ASSERT_TRUE(mesh.reaches(mesh.add(kCone), mesh.nodes()[0], 3s)) << "seed " << seed;
    times.push_back(mesh.now() - began);
  }
  std::ranges::sort(times);
  EXPECT_LT(times[100], 300ms);
  EXPECT_LT(times[197], 900ms);
  RecordProperty("p50_ms", static_cast<int>(to_ms(times[100])));
  RecordProperty("p99_ms", static_cast<int>(to_ms(times[197])));
}

TEST(Finding, AStrangerThatIsSentToIsGreetedWithoutBackingOff) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Mesh mesh(seed, cheap_suite());
    Node& creator = mesh.join();
    mesh.join();
    Node& newcomer = mesh.add();
    mesh.block(newcomer, creator);
    mesh.block(creator, newcomer);
    mesh.tap = [](const Packet& packet) {
      const size_t kind = Session::kOverheadBytes - kTagBytes;  // the cheap suite hides nothing
      return DatagramKind{packet.bytes[0]} != DatagramKind::kSealed ||
             link::Kind{packet.bytes[kind]} != link::Kind::kForward;
    };
    EXPECT_FALSE(mesh.reaches(newcomer, creator, 3s));
    mesh.tap = {};
    mesh.heal();
    EXPECT_TRUE(mesh.reaches(newcomer, creator, 400ms)) << "seed " << seed;
  }
}

// The creator cannot afford to pass on all its cards to so many at once.
TEST(Finding, ACrowdComesTogetherThoughItsOnlyContactDiesAfterOneAnswer) {
  for (const size_t crowd : {6, 20, 59}) {
    Mesh mesh(1, cheap_suite());
    Node& creator = mesh.add();
    mesh.run_for(1s);
    while (mesh.nodes().size() <= crowd) mesh.add();
    const auto has_met = [&](Node& node) { return !node.links().contacts().empty(); };
    ASSERT_TRUE(mesh.run_until([&] { return std::ranges::all_of(mesh.nodes(), has_met); }, 1s));
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, false);
    mesh.run_for(kOneWay + 1ms);
    creator.kill();

    EXPECT_TRUE(mesh.run_until([&] { return mesh.all_in_touch(); }, 15s)) << crowd << " guests";
  }
}

TEST(Finding, AJoinDoesNotWaitForADeadServer) {
  for (size_t dead = 0; dead < Mesh::kServers; ++dead) {
    Mesh mesh;
    Node& creator = mesh.join(kCone);
    mesh.set_server(dead, false);
    EXPECT_TRUE(mesh.reaches(mesh.add(kCone), creator, 250ms));
  }
}

TEST(Finding, ServersRefillByThemselvesAndTheCallNeverNoticesTheirAbsence) {
  Mesh mesh;
  for (int i = 0; i < 5; ++i) mesh.join(kCone);
  for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, false);
  mesh.run_for(2min);
  EXPECT_TRUE(mesh.all_in_touch());
  for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, true);
  EXPECT_TRUE(mesh.reaches(mesh.add(kCone), mesh.nodes()[0], 5s));
}

TEST(Finding, ServersThatRestartUnnoticedRefillInSeconds) {
  Mesh mesh(1, cheap_suite());
  for (int i = 0; i < 5; ++i) mesh.join(kCone);
  for (int round = 0; round < 20; ++round) {
    mesh.run_for(2s + round * 1s);
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, true);
    EXPECT_TRUE(mesh.reaches(mesh.add(kCone), mesh.nodes()[0], 4500ms));
  }
}

TEST(Finding, AFullServerIsPassedOverAndOtherwiseNamedAsTheCause) {
  for (size_t roomy = 0; roomy < Mesh::kServers; ++roomy) {
    Mesh mesh(roomy, cheap_suite());
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, true, 0);
    Node& founder = mesh.add(kCone);
    Node& guest = mesh.add(kCone);
    mesh.run_for(6s);
    EXPECT_THAT(guest.links().trouble().text, testing::HasSubstr("rendezvous is full"));
    mesh.set_server(roomy, true);
    EXPECT_TRUE(mesh.reaches(guest, founder, 4500ms));
    mesh.run_for(1min);
    EXPECT_TRUE(mesh.reaches(mesh.add(kCone), founder, 1s));
  }
}

TEST(Finding, ANewcomerBlamesNoNatOnceTheInviteIsReplaced) {
  Mesh mesh(1, cheap_suite());
  Node& founder = mesh.add(kCone);
  mesh.run_for(3s);
  Node& phone = mesh.add({.nat = NatKind::kSymmetric});
  mesh.run_for(100ms);
  founder.links().replace_secret({2});
  mesh.run_for(4900ms);
  EXPECT_THAT(phone.links().trouble().text, testing::HasSubstr("invite was replaced"));
}

// Servers change places as each is found to be failing.
TEST(Finding, AfterAnOutageAnyTwoAnchorsRefillTheServersInSeconds) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (int i = 0; i < 3; ++i) mesh.join(kCone);
    mesh.run_for(20s + seed * 100ms);
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, false);
    if (seed % 2 == 0) {
      for (Node& node : mesh.nodes()) node.links().set_host(mesh.nodes()[seed % 3].id());
    }
    mesh.run_for(3s);
    mesh.tap = [&](const Packet& packet) {
      return packet.from.ip != mesh.nodes()[seed % 3].address().ip ||
             DatagramKind{packet.bytes[0]} != DatagramKind::kRendezvousRequest;
    };
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, true);
    EXPECT_TRUE(mesh.reaches(mesh.add(kCone), mesh.nodes()[(seed + 1) % 3], 4500ms)) << seed;
  }
}

TEST(Finding, AnyOneMemberCanRoamJustAsTheServersRestart) {
  Mesh mesh(1, cheap_suite());
  for (int i = 0; i < 4; ++i) mesh.join(kCone);
  for (size_t turn = 0; turn < 20; ++turn) {
    mesh.run_for(7s);
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, true);
    mesh.nodes()[turn % 4].roam();
    EXPECT_TRUE(mesh.reaches(mesh.nodes()[(turn + 1) % 4], mesh.nodes()[turn % 4], 4500ms));
  }
}

TEST(Finding, OnlyAFewMembersRefreshAndDeathsBringNoRush) {
  Mesh mesh(1, cheap_suite());
  fill(mesh, 30);
  mesh.run_for(20s);
  const uint64_t before = mesh.server_requests();
  for (size_t i = 0; i < 10; ++i) mesh.nodes()[i].kill();
  mesh.run_for(60s);
  EXPECT_LT(mesh.server_requests() - before, 60);
  EXPECT_TRUE(mesh.reaches(mesh.add(kCone), mesh.nodes()[20]));
}

TEST(Finding, AWholeCallThatRestartsComesTogether) {
  Mesh mesh;
  for (int i = 0; i < 12; ++i) mesh.join(kCone);
  mesh.nodes()[0].kill();
  for (Node& node : mesh.nodes()) {
    if (node.running()) node.start();
  }
  EXPECT_TRUE(mesh.run_until([&] { return mesh.all_in_touch(); }, 4s));
}

TEST(Finding, ARestartedMemberIsFoundByThoseWhoCallItsOldRun) {
  Mesh mesh;
  Node& bo = mesh.join();
  Node& ada = mesh.join({.nat = NatKind::kSymmetric});
  for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, false);
  bo.start();
  EXPECT_TRUE(mesh.reaches(ada, bo, 2s));
}

TEST(Finding, HalvesThatHaveForgottenEachOtherMerge) {
  Mesh mesh;
  for (int i = 0; i < 10; ++i) mesh.join(kCone);
  for (size_t a = 0; a < 10; ++a) {
    for (size_t b = 0; b < 10; ++b) {
      if (a % 2 == b % 2) continue;
      mesh.block(mesh.nodes()[a], mesh.nodes()[b]);
      mesh.nodes()[a].links().forget(mesh.nodes()[b].id());
    }
  }
  mesh.run_for(2min);
  mesh.heal();
  EXPECT_TRUE(mesh.run_until([&] { return mesh.all_in_touch(); }, 15s));
}

TEST(Finding, AMemberWithAPublicAddressAtOnceUnitesThoseThatHadNoPath) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Mesh mesh(seed, cheap_suite());
    for (int i = 0; i < 8; ++i) {
      mesh.add({.nat = i % 4 == 0 ? NatKind::kSymmetric : NatKind::kCone});
      mesh.run_for(400ms);
    }
    mesh.run_for(3s);
    mesh.add();
    EXPECT_TRUE(mesh.run_until([&] { return mesh.all_in_touch(); }, 2s)) << "seed " << seed;
  }
}

TEST(Finding, TheOnlyMemberWithAPublicAddressCanBeFoundAsSoonAsItIsIn) {
  Mesh mesh;
  Node& creator = mesh.join(kCone);
  mesh.add();
  mesh.run_for(200ms);
  EXPECT_TRUE(mesh.reaches(mesh.add({.nat = NatKind::kSymmetric}), creator, 500ms));
}

TEST(Finding, AMemberWithAPublicAddressSoonStandsInForAnchorsThatHaveDied) {
  for (size_t survivor = 1; survivor <= 4; ++survivor) {
    Mesh mesh(survivor, cheap_suite());
    Node& host = mesh.join(kCone);
    for (int i = 0; i < 4; ++i) mesh.join();
    for (Node& node : mesh.nodes()) node.links().set_host(host.id());
    const auto talk = [&](const std::function<bool()>& done, Duration within) {
      for (const Time end = mesh.now() + within; !done() && mesh.now() < end; mesh.run_for(50ms)) {
        host.say(mesh.nodes()[survivor], "media");
        mesh.nodes()[survivor].say(host, "report");
      }
      return done();
    };
    talk([] { return false; }, 5s);
    for (size_t other = 1; other <= 4; ++other) {
      if (other != survivor) mesh.nodes()[other].kill();
    }
    Node& newcomer = mesh.add({.nat = NatKind::kSymmetric});
    EXPECT_TRUE(talk([&] { return newcomer.path_to(host) != Path::kNone; }, 5s)) << survivor;
  }
}

TEST(Finding, AMemberThatRestartedDuringAnOutageSoonLearnsThatItHasNoNat) {
  Mesh mesh(1, cheap_suite());
  for (int i = 0; i < 7; ++i) mesh.join(kCone);
  Node& door = mesh.join();
  for (int round = 0; round < 5; ++round) {
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, false);
    door.start();
    ASSERT_TRUE(mesh.reaches(mesh.nodes()[0], door, 3s));
    mesh.run_for(4s);
    for (size_t server = 0; server < Mesh::kServers; ++server) mesh.set_server(server, true);
    EXPECT_TRUE(
        mesh.run_until([&] { return door.links().self().profile.nat == Nat::kOpen; }, 4500ms));
  }
}

TEST(Finding, EndlessRestartsLeaveRoomForTheNextRun) {
  Mesh mesh(1, cheap_suite());
  Node& ada = mesh.join();
  Node& bo = mesh.join();
  for (size_t run = 0; run < 2 * link::Directory::kMaxTombstones; ++run) {
    bo.start();
    ASSERT_TRUE(mesh.reaches(bo, ada, 1s)) << "run " << run;
  }
  EXPECT_EQ(ada.links().contacts().size(), 1);
}

}  // namespace
}  // namespace lanternhall::mesh
