#include "access/devices.h"

// The keeper's access list gives people the rights that the ledger gives them.
namespace lanternhall::access {
namespace {

using testing::IsEmpty;

TEST(KeepersList, HasAModeratorWhoWasPromotedUnseen) {
  World call;
  call.gather(3);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m1")));
  call[2].leave();
  call[1].offline = true;
  Device& colleague = call.join("colleague");
  const RequestId promotion = call[1].request(RequestKind::kPromote, "colleague");
  call[1].offline = false;
  ASSERT_TRUE(call[1].is_acked(promotion));
  ASSERT_TRUE(call[0].is_acked(call[0].chat("pasted by mistake")));
  call.run_for(1s);
  ASSERT_TRUE(colleague.is_acked(colleague.request(RequestKind::kDeleteChat)));
  call.run_for(1s);
  call[2].start();
  ASSERT_TRUE(call[2].is_acked(call[2].request(RequestKind::kRaiseHand)));
  EXPECT_THAT(call[2].applied(EventKind::kChat), IsEmpty());
}

TEST(KeepersList, LetsAFormerGuestWithTheNewInviteBeginAMeetingPastTheLobby) {
  World call;
  call.gather(2);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kDoor, "lobby")));
  call[1].leave();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call[0].leave();
  call[1].start();
  EXPECT_FALSE(call[1].connects()) << "with the old invite";
  call[1].kill();
  call[1].invite = {call.newest_invite.secret};
  call[1].start();
  EXPECT_TRUE(call[1].connects());
}

TEST(KeepersList, TakesADemotedModeratorForAGuest) {
  World call;
  call.gather(2);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m1")));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kDemote, "m1")));
  call[1].leave();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  ASSERT_TRUE(call[0].is_acked(call[0].chat("about m1")));
  call[0].leave();
  call[1].start();
  EXPECT_FALSE(call[1].connects()) << "with the old invite";
  EXPECT_THAT(call[1].applied(EventKind::kChat), IsEmpty());
}

TEST(KeepersList, ShutsOutAnAbsentModeratorWhoIsDemotedAfterANewInviteUntilHeHasThat) {
  World call;
  call.gather(2);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kPromote, "m1")));
  call[1].leave();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kDemote, "m1")));
  ASSERT_TRUE(call[0].is_acked(call[0].chat("about m1")));
  call[0].leave();
  call[1].start();
  EXPECT_FALSE(call[1].connects()) << "with the old invite";
  EXPECT_THAT(call[1].applied(EventKind::kChat), IsEmpty());
  call[1].kill();
  call[1].invite = call.newest_invite;
  call[1].start();
  ASSERT_TRUE(call[1].connects());
  EXPECT_THAT(call[1].applied(EventKind::kChat), testing::SizeIs(1));
}

TEST(KeepersList, ForgetsWhomTheLedgerForgets) {
  World call;
  call.gather(2);
  call[1].leave();
  Device& visitor = call.add("visitor");
  for (uint16_t visit = 0; visit < 1030; ++visit) {
    visitor.identity = {99, static_cast<uint8_t>(visit), static_cast<uint8_t>(visit >> 8)};
    visitor.disk = {};
    visitor.start();
    visitor.roam();
    ASSERT_TRUE(visitor.connects()) << visit;
    visitor.leave();
    call.run_for(250ms);
  }
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kDoor, "locked")));
  ASSERT_TRUE(call[0].is_acked(call[0].chat("behind a locked door")));
  call[0].leave();
  call[1].start();
  EXPECT_FALSE(call[1].connects());
  EXPECT_THAT(call[1].applied(EventKind::kChat), IsEmpty());
}

TEST(KeepersList, WhenRebuiltKnowsWhatAGuestFromBeforeANewInviteMayRead) {
  World call;
  call.gather(2);
  call[1].leave();
  ASSERT_TRUE(call[0].is_acked(call[0].chat("the motion is carried")));
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call[0].leave();
  call[0].start();
  ASSERT_TRUE(call[0].connects());
  call.empty_the_keepers_disk();
  ASSERT_TRUE(call[0].is_acked(call[0].chat("reopened")));
  call[0].leave();
  call[1].invite = call.newest_invite;
  call[1].start();
  ASSERT_TRUE(call[1].connects());
  EXPECT_THAT(call[1].applied(EventKind::kChat), testing::SizeIs(2));
}

}  // namespace
}  // namespace lanternhall::access
