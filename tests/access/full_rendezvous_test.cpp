#include "access/devices.h"
#include "core/rendezvous/protocol.h"

namespace lanternhall::access {
namespace {

// The rendezvous holds one call, and another is waiting for that place.
class FullRendezvous : public testing::Test {
 protected:
  void SetUp() override {
    call.gather(4);
    Device& rival = call.add("rival");
    rival.invite = {.secret = {99}};
    rival.start();
    call.run_for(3s);
  }

  void order(RequestKind kind, const std::string& target = {}) {
    ASSERT_TRUE(call[0].is_acked(call[0].request(kind, target)));
  }

  void expect_findable() {
    for (const Duration after : {2s, 60s}) {
      call.run_for(after);
      Device& newcomer = call.add("after " + std::to_string(after / 1s));
      newcomer.start();
      EXPECT_TRUE(newcomer.connects(3s)) << newcomer.name;
    }
  }

  World call{kDefaultCouncilPolicy, 1};
};

TEST_F(FullRendezvous, KeepsACallWhoseInviteIsReplaced) {
  order(RequestKind::kReplaceInvite);
  expect_findable();
}

TEST_F(FullRendezvous, KeepsACallThroughChangesInQuickSuccession) {
  order(RequestKind::kKick, "m3");
  order(RequestKind::kReplaceInvite);
  order(RequestKind::kReplaceInvite);
  order(RequestKind::kKick, "m2");
  expect_findable();
}

TEST_F(FullRendezvous, KeepsACallWhoseFirstWordsOfTheChangeAreLost) {
  call.tap = [](const World::Datagram& sent) {
    return sent.to != World::rendezvous() || keeper::is_keeper_datagram(sent.bytes);
  };
  order(RequestKind::kReplaceInvite);
  call.run_for(500ms);
  call.tap = nullptr;
  expect_findable();
}

TEST_F(FullRendezvous, KeepsACallThatKicksWhileItsRoomsAreAllTaken) {
  Device& outsider = call.add("outsider");
  outsider.invite.code = Secret{7};
  call.tap = [&](const World::Datagram& sent) {
    return sent.to != outsider.address() || rendezvous::is_reply(sent.bytes);
  };
  outsider.start();
  call[1].kill();
  call.run_for(1s);
  order(RequestKind::kKick, "m1");
  expect_findable();
}

TEST_F(FullRendezvous, LetsInAMemberThatMissedSeveralInvitesAndStaysFindable) {
  call[3].kill();
  for (int invite = 0; invite < 3; ++invite) {
    order(RequestKind::kReplaceInvite);
    call.run_for(30s);
  }
  call[3].start();
  EXPECT_TRUE(call[3].connects(10s));
  order(RequestKind::kReplaceInvite);
  expect_findable();
}

TEST_F(FullRendezvous, KeepsACallWhileAStrangerCallsWithAReplacedInvite) {
  Device& stranger = call.add("stranger");
  order(RequestKind::kReplaceInvite);
  call.run_for(2s);
  stranger.start();
  call.run_for(2s);
  order(RequestKind::kKick, "m3");
  order(RequestKind::kReplaceInvite);
  expect_findable();
  EXPECT_FALSE(stranger.connects(1s));
}

TEST(LastWordsAtAFullRendezvous, CountAsNoRefusedCall) {
  World call{kDefaultCouncilPolicy, 1};
  call.gather(2);
  call[0].leave();
  call[1].leave();
  EXPECT_EQ(call.server_counters().refused_full, 0U);
}

// Whoever calls under the replaced secret is no further call.
TEST(MissedInvite, AFullRendezvousLetsInAMemberThatMissedANewInvite) {
  World call{kDefaultCouncilPolicy, 1};
  call.gather(4);
  call[3].kill();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call.run_for(2s);
  call[3].start();

  EXPECT_TRUE(call[3].connects(40s));
}

TEST(MissedInvite, AFullRendezvousLetsItInAfterARestartToo) {
  World call{kDefaultCouncilPolicy, 1};
  call.gather(4);
  call[3].kill();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call.run_for(60s);
  call.restart_rendezvous();
  call.run_for(10s);
  call[3].start();

  EXPECT_TRUE(call[3].connects(40s));
}

// The server has two rooms for each call that it may hold.
TEST(MissedInvite, AFullRendezvousLetsInAMemberThoughAStrangerHoldsItsSpareRoom) {
  World call{kDefaultCouncilPolicy, 1};
  call.gather(4);
  Device& stranger = call.add("stranger");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call.run_for(30s);
  stranger.start();
  call[3].kill();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call.run_for(30s);
  call[3].start();

  EXPECT_TRUE(call[3].connects(40s));
  EXPECT_FALSE(stranger.connects(1s));
}

}  // namespace
}  // namespace lanternhall::access
