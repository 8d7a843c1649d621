#include <gtest/gtest-spi.h>

#include "support/story.h"

// Each is expected to fail, and docs/known-issues.md describes it.
namespace lanternhall::story {
namespace {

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
