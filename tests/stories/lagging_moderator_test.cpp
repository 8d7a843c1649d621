#include "support/story.h"

// A moderator can give no order until it has caught up.
namespace lanternhall::story {
namespace {

TEST(LaggingModerator, LeavesTheChairToAStandInUntilItHasCaughtUp) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy", "di"});
  call.leave("ada");
  call.run_for(4s);
  ASSERT_EQ(call.await(call.order("bo", RequestKind::kMute, "di")), Answer::kAcked);
  for (int line = 0; line < 40; ++line) call.chat("cy", std::string(900, 'x'));
  call.run_for(5s);
  call.lose(control::MessageType::kNews).to("ada");
  call.count_as_cut_off("ada", true);
  for (const size_t server : {1, 2})
    call.set_server_up(server, false);  // or it would catch up there
  call.restart("ada");
  call.run_for(170ms);
  call.set_server_up(0, false);
  call.run_for(13s);
  ASSERT_THAT(call.stats("bo").members, testing::SizeIs(4));

  EXPECT_EQ(call.await(call.order("bo", RequestKind::kUnmute, "di")), Answer::kAcked);
  call.heal();
  for (const size_t server : {0, 1, 2}) call.set_server_up(server, true);
  call.count_as_cut_off("ada", false);
  ASSERT_TRUE(call.settle());
  call.run_for(3s);
  EXPECT_EQ(call.await(call.order("bo", RequestKind::kMute, "di")), Answer::kRefused);
}

// The host hears from a member without a seat only every 2 s, so its last answer may be old.
TEST(LaggingModerator, ANewcomerDoesNotPassForOneThatLagsBesideMutedGuests) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Story call({.seed = seed, .video_kbps = 0});
    const Names guests = {"bo", "cy", "di", "ed", "flo", "gus"};
    call.join("ada");
    call.join_all(guests);
    ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
    for (const std::string& guest : guests) {
      ASSERT_EQ(call.await(call.chat(guest, "hello")), Answer::kAcked);
      ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, guest)), Answer::kAcked);
    }
    call.run_for(3s);
    call.join("hal", {.link = {.name = "near", .up_kbps = 2e3, .down_kbps = 1e5, .delay_ms = 0.1}});
    ASSERT_EQ(call.await(call.chat("hal", "hello")), Answer::kAcked);
    call.leave("ada");
    call.run_for(5s);

    EXPECT_EQ(call.await(call.order("hal", RequestKind::kUnmute, "di")), Answer::kAcked);
  }
}

}  // namespace
}  // namespace lanternhall::story
