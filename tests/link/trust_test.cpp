#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

bool holds(const Bytes& whole, const auto& part) {
  return std::search(whole.begin(), whole.end(), part.begin(), part.end()) != whole.end();
}

// Two members, and a copy of all that the second has sent the first.
class Trust : public testing::Test {
 protected:
  Trust() {
    mesh.tap = [this](const Packet& packet) {
      if (packet.from != bo.address() || packet.to != ada.address()) return true;
      recorded.push_back(packet);
      return !holding;
    };
    EXPECT_TRUE(mesh.reaches(bo, ada));
    mesh.run_for(1s);
    ada.heard.clear();
  }

  Packet intercept(std::string_view text) {
    holding = true;
    bo.say(ada, text);
    holding = false;
    return recorded.back();
  }

  void deliver(const std::vector<Packet>& packets) {
    for (const Packet& packet : packets) mesh.inject(packet);
    mesh.run_for(1ms);
  }

  Mesh mesh;
  Node& ada = mesh.join();
  Node& bo = mesh.add();
  std::vector<Packet> recorded;
  bool holding = false;
};

TEST_F(Trust, NeitherTextNorKeysShowOnTheWire) {
  const std::string text = "a secret between members";
  intercept(text);
  for (const Packet& packet : recorded) {
    EXPECT_FALSE(holds(packet.bytes, text));
    EXPECT_FALSE(holds(packet.bytes, bo.links().self().key));
  }
}

TEST_F(Trust, MessagesMayBeReorderedButNeverRepeated) {
  const Packet first = intercept("first");
  const Packet second = intercept("second");
  const uint64_t replayed = ada.counters().replayed_dropped;
  deliver({second, first, second, first});
  EXPECT_THAT(ada.heard, ElementsAre("second", "first"));
  EXPECT_EQ(ada.counters().replayed_dropped, replayed + 2);
}

TEST_F(Trust, EveryChangedOrShortenedDatagramIsCountedAndDropped) {
  const Packet whole = intercept("whole");
  std::vector<Packet> damaged;
  for (size_t at = 0; at < whole.bytes.size(); ++at) {
    damaged.emplace_back(whole).bytes.resize(at);
    for (int bit = 0; bit < 8; ++bit) damaged.emplace_back(whole).bytes[at] ^= 1 << bit;
  }
  const auto dropped = [&] {
    return ada.counters().malformed_dropped + ada.counters().foreign_dropped;
  };
  const uint64_t before = dropped();
  deliver(damaged);
  EXPECT_EQ(dropped() - before, damaged.size());
  deliver({whole});
  EXPECT_THAT(ada.heard, ElementsAre("whole"));
}

TEST_F(Trust, AReplayFromAnotherAddressDivertsNothing) {
  const Address elsewhere = Address::v4(99, 99);
  std::vector<Packet> replays = recorded;
  for (Packet& packet : replays) packet.from = elsewhere;
  mesh.tap = [&](const Packet& packet) {
    EXPECT_NE(packet.to, elsewhere);
    return true;
  };
  deliver(replays);
  EXPECT_TRUE(mesh.reaches(ada, bo, 30ms));
  EXPECT_THAT(ada.heard, IsEmpty());
}

TEST_F(Trust, AReplayIsRefusedEvenAfterTheLinkWasDropped) {
  const std::vector<Packet> old = recorded;
  bo.asleep = true;
  mesh.run_for(15min);
  deliver(old);
  EXPECT_EQ(ada.contact(bo), nullptr);
  bo.asleep = false;
  ASSERT_TRUE(mesh.reaches(ada, bo, 2s));
  deliver(old);
  EXPECT_THAT(ada.heard, IsEmpty());
}

TEST_F(Trust, ANewRunReplacesTheOldWhichIsNeverHeardAgain) {
  intercept("from the old run");
  const std::vector<Packet> old = recorded;
  bo.start();
  ASSERT_TRUE(mesh.run_until([&] { return mesh.all_in_touch(); }, 500ms));
  deliver(old);
  mesh.run_for(5s);
  EXPECT_THAT(ada.heard, IsEmpty());
  EXPECT_THAT(ada.restarts, ElementsAre(bo.id()));
  EXPECT_TRUE(mesh.all_in_touch());
}

TEST_F(Trust, AnOlderRunWhoseGreetingsComeLateReplacesNothing) {
  holding = true;
  recorded.clear();
  bo.start();
  mesh.run_for(1s);
  const std::vector<Packet> late = recorded;
  ASSERT_THAT(late, testing::Not(IsEmpty()));
  holding = false;
  bo.start();
  ASSERT_TRUE(mesh.run_until([&] { return mesh.all_in_touch(); }, 500ms));
  deliver(late);
  mesh.run_for(5s);
  EXPECT_EQ(ada.restarts.size(), 1);
  EXPECT_TRUE(mesh.all_in_touch());
}

TEST_F(Trust, AGreetingUnderAnotherInviteGetsNoAnswer) {
  ada.options.invite = {2};
  ada.start();
  mesh.tap = [&](const Packet& packet) {
    EXPECT_FALSE(packet.from == ada.address() && packet.to == bo.address());
    return true;
  };
  mesh.run_for(10s);
  EXPECT_GT(ada.counters().foreign_dropped, 0);
  EXPECT_THAT(ada.links().contacts(), IsEmpty());
}

TEST_F(Trust, ABannedMemberIsToldSoAndGetsNothingElseInAnyRun) {
  ada.keep_up_to_date();
  ada.ban(bo.id());
  for (int run = 0; run < 2; ++run) {
    EXPECT_FALSE(mesh.reaches(bo, ada, 3s));
    EXPECT_FALSE(mesh.reaches(ada, bo, 3s));
    EXPECT_EQ(ada.contact(bo), nullptr);
    EXPECT_TRUE(std::exchange(bo.told_banned, false));
    bo.start();
  }
}

TEST_F(Trust, BansReachMembersWhoWereNotToldOfThem) {
  Node& cy = mesh.join();
  for (uint64_t earlier = 1; earlier <= 200; ++earlier) ada.ban(MemberId{earlier});
  ada.ban(cy.id());
  mesh.loss = 0.2;
  for (const Time end = mesh.now() + 2s; mesh.now() < end; mesh.run_for(20ms)) ada.say(bo, "hi");
  mesh.loss = 0;

  EXPECT_FALSE(mesh.reaches(cy, bo, 1s));
  EXPECT_TRUE(mesh.reaches(ada, bo));
}

TEST_F(Trust, ABanThatTheTableDropsIsLifted) {
  ada.keep_up_to_date();
  ada.set_row({.member = bo.id(), .banned = true, .last_join = 7});
  EXPECT_FALSE(mesh.reaches(bo, ada, 1s));
  EXPECT_EQ(bo.banned_join, 7);
  ada.set_row({.member = bo.id(), .last_join = 7});
  EXPECT_FALSE(ada.links().has_unlogged_bans());
  EXPECT_TRUE(mesh.reaches(ada, bo));
}

TEST_F(Trust, AMemberWhoseLogIsBehindSpreadsNoBanThatWasLifted) {
  Node& guest = mesh.join();
  Node& newcomer = mesh.join();
  bo.set_row({.member = guest.id(), .banned = true, .last_join = 7});
  bo.set_row({.member = guest.id(), .last_join = 7});
  newcomer.set_row({.member = guest.id(), .last_join = 9});
  ada.set_row({.member = guest.id(), .banned = true, .last_join = 7});
  for (Node* other : {&bo, &newcomer}) {
    EXPECT_TRUE(mesh.reaches(ada, *other));
    mesh.run_for(1s);
    EXPECT_FALSE(other->links().has_unlogged_bans());
    EXPECT_TRUE(mesh.reaches(guest, *other));
  }
}

TEST_F(Trust, ASecondKickSpreadsAheadOfTheLogLikeTheFirst) {
  Node& guest = mesh.join();
  for (Node* member : {&ada, &bo})
    member->set_row({.member = guest.id(), .banned = true, .last_join = 7});
  Node& behind = mesh.add();
  behind.set_row({.member = guest.id(), .banned = true, .last_join = 7});
  for (Node* member : {&ada, &bo}) member->set_row({.member = guest.id(), .last_join = 9});
  ASSERT_TRUE(mesh.reaches(guest, bo));
  ada.set_row({.member = guest.id(), .banned = true, .last_join = 9});
  EXPECT_TRUE(mesh.reaches(ada, bo));
  EXPECT_TRUE(mesh.reaches(ada, behind, 2s));
  mesh.run_for(1s);
  behind.set_row({.member = guest.id(), .last_join = 7});
  EXPECT_FALSE(mesh.reaches(guest, bo, 2s));
  EXPECT_FALSE(mesh.reaches(guest, behind, 2s));
}

TEST_F(Trust, AStrangerMeetsOnlyThoseItKnocksAtAndHasNothingRelayed) {
  for (int more = 0; more < 8; ++more) mesh.join();
  mesh.run_for(30s);
  Node& stranger = mesh.add();
  for (Node& node : mesh.nodes()) node.trust(stranger.id(), lanternhall::Trust::kStranger);
  mesh.run_for(20s);
  const auto contacts = stranger.links().contacts();
  ASSERT_GE(contacts.size(), 2U);
  EXPECT_LE(contacts.size(), rendezvous::kAnchorsPerCall);

  Node& door = *std::ranges::find(mesh.nodes(), contacts[0].id, &Node::id);
  mesh.block(stranger, door);
  mesh.block(door, stranger);
  EXPECT_FALSE(mesh.reaches(stranger, door, 5s));
  for (Node& node : mesh.nodes()) node.trust(stranger.id(), lanternhall::Trust::kFull);
  EXPECT_TRUE(mesh.reaches(stranger, door, 10s));
}

TEST_F(Trust, AForgottenMemberMayComeBack) {
  ada.links().forget(bo.id());
  EXPECT_EQ(ada.contact(bo), nullptr);
  EXPECT_TRUE(mesh.reaches(bo, ada, 30ms));
  EXPECT_TRUE(mesh.reaches(ada, bo, 30ms));
  EXPECT_THAT(ada.restarts, IsEmpty());
}

TEST_F(Trust, TheLastWordsOfAMemberThatLeftDoNotKeepItCalled) {
  const Packet last_words = intercept("goodbye");
  const Address gone = bo.address();
  bo.kill();
  ada.links().forget(bo.id());
  mesh.inject(last_words);
  mesh.run_for(2s);
  EXPECT_THAT(ada.heard, ElementsAre("goodbye"));

  int calls = 0;
  mesh.tap = [&](const Packet& packet) {
    calls += packet.from == ada.address() && packet.to == gone ? 1 : 0;
    return true;
  };
  mesh.run_for(1min);
  EXPECT_EQ(calls, 0);
  EXPECT_EQ(ada.contact(bo), nullptr);
}

TEST_F(Trust, AReplacedInviteAdmitsNobodyAndBreaksNoLink) {
  const Secret replacement{2};
  ada.links().replace_secret(replacement);
  bo.links().replace_secret(replacement);
  Node& late = mesh.add();
  Node& invited = mesh.add({.invite = replacement});
  EXPECT_TRUE(mesh.reaches(invited, bo, 1s));
  mesh.run_for(30s);
  EXPECT_THAT(late.links().contacts(), IsEmpty());
  EXPECT_EQ(ada.links().contacts().size(), 2);
  EXPECT_TRUE(mesh.reaches(bo, ada, 30ms));
}

TEST_F(Trust, AMemberThatMissedTheReplacementCannotBringInAHolderOfTheOldInvite) {
  const Secret replacement{2};
  ada.links().replace_secret(replacement);
  Node& late = mesh.add();
  Node& invited = mesh.add({.invite = replacement});
  ASSERT_TRUE(mesh.reaches(late, bo, 5s));
  mesh.run_for(30s);
  bo.links().replace_secret(replacement);
  mesh.run_for(30s);
  EXPECT_EQ(ada.contact(late), nullptr);
  EXPECT_EQ(invited.contact(late), nullptr);
  EXPECT_TRUE(mesh.reaches(invited, bo, 30ms));
}

TEST_F(Trust, SignaturesHoldForOneKeyAndOneText) {
  const Bytes text{1, 2, 3};
  const Signature signature = bo.links().sign(text);
  EXPECT_TRUE(ada.links().verify(ada.contact(bo)->key, text, signature));
  EXPECT_FALSE(ada.links().verify(ada.contact(bo)->key, Bytes{1, 2}, signature));
  EXPECT_FALSE(ada.links().verify(ada.links().self().key, text, signature));
}

}  // namespace
}  // namespace lanternhall::mesh
