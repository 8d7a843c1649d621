#include "support/story.h"

// A moderator can give no order until it has caught up.
namespace lanternhall::story {
namespace {

TEST(LaggingModerator, LeavesTheChairToAStandInUntilItHasCaughtUp) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy", "di"});
  call.leave("ada");
  call.run_for(4s);
  ASSERT_EQ(call.await(call.order("bo", RequestKind::kMute, "di")), Answer::kAcked);
  for (int line = 0; line < 40; ++line) call.chat("cy", std::string(900, 'x'));
  call.run_for(5s);
  call.lose(control::MessageType::kNews).to("ada");
  call.count_as_cut_off("ada", true);
  call.restart("ada");
  call.run_for(13s);
  ASSERT_THAT(call.stats("bo").members, testing::SizeIs(4));

  EXPECT_EQ(call.await(call.order("bo", RequestKind::kUnmute, "di")), Answer::kAcked);
  call.heal();
  call.count_as_cut_off("ada", false);
  ASSERT_TRUE(call.settle());
  call.run_for(3s);
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kMute, "di")), Answer::kRefused);
}

}  // namespace
}  // namespace lanternhall::story
