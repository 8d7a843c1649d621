#include <gtest/gtest-spi.h>

#include "support/story.h"

// Each is expected to fail, and docs/known-issues.md describes it.
namespace lanternhall::story {
namespace {

TEST(KnownIssue, AVisitorSaysWithinSixSecondsThatItIsCutOff) {
  Story call({.video_kbps = 0, .first_invite = true});
  call.join("ada");
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kDoor, "lobby")), Answer::kAcked);
  call.run_for(3s);
  call.arrive("bo");
  call.run_for(40s);
  ASSERT_EQ(call.state("bo"), PeerState::kWaiting);
  call.partition({"bo"});
  call.run_for(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call.state("bo"), PeerState::kDisconnected), "");
}

TEST(KnownIssue, HandsThatWaitedShowInTheOrderOfRaising) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.partition({"cy"}, 4s);
  const Ticket first = call.order("cy", RequestKind::kRaiseHand, {});
  call.run_for(2s);
  ASSERT_EQ(call.await(call.order("bo", RequestKind::kRaiseHand, {})), Answer::kAcked);
  ASSERT_EQ(call.await(first), Answer::kAcked);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call.peer("cy").meeting().hands.at(0), "cy"), "");
}

}  // namespace
}  // namespace lanternhall::story
