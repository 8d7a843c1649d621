// A moderator can undo any kick, and nobody who has yet to learn of that keeps its target out.

#include "access/devices.h"

namespace lanternhall::access {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Unban : public testing::Test {
 protected:
  Unban() { call.gather(5); }

  Device& kicked(const std::string& name) {
    Device& guest = call.join(name);
    kick(guest);
    return guest;
  }
  void kick(Device& guest) {
    EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, guest.name)));
    EXPECT_TRUE(call.run_until([&] { return guest.kicked(); }));
  }
  // The refusal, or nothing.
  static std::string unban(Device& moderator, const std::string& name) {
    const RequestId id = moderator.request(RequestKind::kUnban, name);
    return moderator.is_acked(id, 3s) ? "" : "refused: " + moderator.refusal(id);
  }
  // It gets in, and for 10 s is never anything but connected.
  bool returns(Device& guest) {
    guest.start();
    return guest.connects() && stays(guest);
  }
  bool stays(Device& guest) {
    return !call.run_until([&] { return guest.state() != PeerState::kConnected; }, 10s) &&
           guest.is_acked(guest.chat("line " + std::to_string(++lines)));
  }
  void fill_log() {
    for (int line = 0; line < 50; ++line)
      ASSERT_TRUE(call[0].is_acked(call[0].chat(std::to_string(++lines) + std::string(800, 'x'))));
  }

  World call;
  int lines = 0;
};

TEST_F(Unban, LetsItsTargetBackWithItsFolderAndItsOldInvite) {
  Device& bo = kicked("bo");
  bo.start();
  ASSERT_TRUE(call.run_until([&] { return bo.kicked(); }));
  EXPECT_THAT(call[2].stats().banned, ElementsAre("bo"));

  ASSERT_EQ(unban(call[0], "bo"), "");
  EXPECT_TRUE(returns(bo));
  EXPECT_THAT(call[2].members(), Contains("bo"));
  EXPECT_THAT(call[2].stats().banned, IsEmpty());
  EXPECT_EQ(bo.invite, call[0].invite);

  bo.kill();
  EXPECT_TRUE(returns(bo));
}

TEST_F(Unban, DoesNotTellARunThatMissedItsKickThatItHasLeft) {
  Device& bot = call.join("bot");
  bot.offline = true;
  call.run_for(2s);
  ASSERT_TRUE(call[0].is_acked(call[0].chat("spam")));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, "bot")));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kDeleteChat)));
  call.run_for(2s);
  ASSERT_EQ(unban(call[0], "bot"), "");
  call.run_for(3s);
  bot.offline = false;
  ASSERT_TRUE(bot.stops(15s));
  EXPECT_TRUE(bot.kicked());
}

TEST_F(Unban, LetsItsTargetBackWithOnlyItsIdentity) {
  Device& bo = kicked("bo");
  ASSERT_EQ(unban(call[0], "bo"), "");
  bo.disk = {};
  EXPECT_TRUE(returns(bo));
}

TEST_F(Unban, CanBeFollowedByAnotherKick) {
  Device& bo = kicked("bo");
  ASSERT_EQ(unban(call[0], "bo"), "");
  ASSERT_TRUE(returns(bo));
  kick(bo);
  bo.start();
  EXPECT_TRUE(call.run_until([&] { return bo.kicked(); }));
  ASSERT_EQ(unban(call[0], "bo"), "");
  EXPECT_TRUE(returns(bo));
}

TEST_F(Unban, GivenTogetherWithAKickLeavesTheBanAndANewInvite) {
  Device& bo = kicked("bo");
  const Invite before = call[0].invite;
  call[0].request(RequestKind::kUnban, "bo");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, "bo")));
  call.run_for(1s);
  EXPECT_NE(call[0].invite, before);
  bo.start();
  EXPECT_TRUE(call.run_until([&] { return bo.kicked(); }));
}

TEST_F(Unban, IsRefusedWithItsReason) {
  kicked("bo");
  EXPECT_THAT(unban(call[1], "bo"), HasSubstr("not a moderator"));
  EXPECT_THAT(unban(call[0], "m1"), HasSubstr("nobody of that name is banned"));
  EXPECT_THAT(unban(call[0], "stranger"), HasSubstr("nobody of that name is banned"));
  ASSERT_EQ(unban(call[0], "bo"), "");
  EXPECT_THAT(unban(call[0], "bo"), HasSubstr("nobody of that name is banned"));
}

TEST_F(Unban, UndoesAStandInsKickAndIsBeyondTheStandIn) {
  Device& bo = call.join("bo");
  call[0].leave();
  ASSERT_TRUE(call.run_until([&] { return call[1].stats().members.front().stand_in; }));
  ASSERT_TRUE(call[1].is_acked(call[1].request(RequestKind::kKick, "bo")));
  EXPECT_THAT(unban(call[1], "bo"), HasSubstr("stand-in"));

  call[0].start();
  ASSERT_EQ(unban(call[0], "bo"), "");  // given before it has seen the kick
  EXPECT_TRUE(returns(bo));
}

TEST_F(Unban, GivesBackNoRightsAndLiftsNoMute) {
  Device& bo = call.join("bo");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "bo")));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kMute, "bo")));
  kick(bo);
  ASSERT_EQ(unban(call[0], "bo"), "");
  ASSERT_TRUE(returns(bo));
  EXPECT_FALSE(bo.stats().members.back().moderator);
  EXPECT_TRUE(bo.stats().members.back().muted);
}

TEST_F(Unban, TakesNamesakesInTurnAndLeavesThePresentOneAlone) {
  Device& first = kicked("bo");
  Device& second = kicked("bo");
  Device& third = call.join("bo");
  ASSERT_EQ(unban(call[0], "bo"), "");
  first.name = "first";
  first.start();
  EXPECT_TRUE(call.run_until([&] { return first.kicked(); }));
  second.name = "second";
  EXPECT_TRUE(returns(second));
  ASSERT_EQ(unban(call[0], "bo"), "");
  EXPECT_TRUE(returns(first));
  EXPECT_TRUE(stays(third));
}

TEST_F(Unban, HoldsThoughAMemberSleptThroughIt) {
  Device& bo = kicked("bo");
  call.run_for(2s);
  call[4].asleep = true;
  ASSERT_EQ(unban(call[0], "bo"), "");
  fill_log();
  ASSERT_TRUE(returns(bo));
  call[4].asleep = false;
  EXPECT_TRUE(stays(bo));
  EXPECT_THAT(call[4].members(), Contains("bo"));
}

// It is the first whom the returning guest meets, and is cut off from the others.
TEST_F(Unban, HoldsThoughItsTargetFirstMeetsAMemberThatHasMissedIt) {
  Device& bo = kicked("bo");
  call.run_for(2s);
  const auto is_apart = [&](const Address& one) {
    return one == call[1].address() || one == bo.address();
  };
  call.tap = [&](const World::Datagram& datagram) {
    return datagram.from == World::rendezvous() || datagram.to == World::rendezvous() ||
           is_apart(datagram.from) == is_apart(datagram.to);
  };
  ASSERT_EQ(unban(call[0], "bo"), "");
  bo.start();
  call.run_for(5s);
  call.tap = nullptr;
  EXPECT_TRUE(bo.connects(20s));
  EXPECT_TRUE(stays(bo));
}

// Each goes through the kick on its way, and may have nobody else to get the rest from.
TEST_F(Unban, HoldsForThoseWhoReplayTheLogWhileItsTargetHostsAlone) {
  Device& bo = kicked("bo");
  fill_log();
  ASSERT_EQ(unban(call[0], "bo"), "");
  ASSERT_TRUE(returns(bo));
  for (size_t member = 0; member < 5; ++member) call[member].leave();

  EXPECT_TRUE(returns(call[2]));
  call[2].leave();
  EXPECT_TRUE(returns(call.add("newcomer")));
  EXPECT_TRUE(stays(bo));
}

TEST_F(Unban, HoldsForAMemberThatLeftBeforeItAndFindsOnlyItsTarget) {
  Device& bo = kicked("bo");
  call[4].leave();
  ASSERT_EQ(unban(call[0], "bo"), "");
  ASSERT_TRUE(returns(bo));
  for (size_t member = 0; member < 4; ++member) call[member].leave();
  call[4].start();
  call.run_for(10s);
  EXPECT_TRUE(stays(bo));
  EXPECT_THAT(bo.members(), Not(Contains("m0")));

  call[0].start();
  EXPECT_TRUE(call[4].connects(30s));
}

TEST_F(Unban, HoldsInAnOutageForAMemberThatSleptThroughIt) {
  Device& bo = kicked("bo");
  call.run_for(2s);
  call.tap = [&](const World::Datagram& datagram) {
    return datagram.from != call[1].address() && datagram.to != call[1].address();
  };
  ASSERT_EQ(unban(call[0], "bo"), "");
  bo.start();
  ASSERT_TRUE(bo.connects());
  call.run_for(2s);
  const auto is_of_the_two = [&](const Address& one) {
    return one == call[1].address() || one == bo.address();
  };
  call.tap = [&](const World::Datagram& datagram) {
    return is_of_the_two(datagram.from) && is_of_the_two(datagram.to);
  };
  call.run_for(10s);
  EXPECT_THAT(call[1].members(), Contains("bo"));
}

TEST_F(Unban, OpensNoLinkInAnOutageAfterAnotherKickThatItsTargetMissed) {
  Device& bo = kicked("bo");
  ASSERT_EQ(unban(call[0], "bo"), "");
  ASSERT_TRUE(returns(bo));
  call.tap = [&](const World::Datagram& datagram) { return datagram.to != bo.address(); };
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, "bo")));
  call.run_for(2s);
  call.tap = [](const World::Datagram& /*datagram*/) { return false; };
  call.run_for(6s);
  call.tap = [&](const World::Datagram& datagram) {
    return std::minmax(datagram.from, datagram.to) == std::minmax(bo.address(), call[1].address());
  };
  EXPECT_TRUE(call.run_until([&] { return bo.kicked(); }));
}

}  // namespace
}  // namespace lanternhall::access
