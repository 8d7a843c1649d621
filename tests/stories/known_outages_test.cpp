#include "stories/lost_calls.h"

// Open bugs of a call whose server is down. Each test fails once its bug is mended.
namespace lanternhall::story {
namespace {

using enum RequestKind;

TEST(KnownIssue, ADoorClosedOutOfTheServersReachShowsAStrangerNoAddress) {
  play_unchecked(seated_members({.video_kbps = 0, .first_invite = true}), [](Story& call) {
    const Names members{"ada", "bo", "cy", "di", "ed"};
    call.join_all(members);
    call.run_for(8s);
    call.partition(members, 8s);
    ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
    const Rule& datagrams = call.watch(kEverything).from("sam").to("ada");
    call.run_for(5s);
    call.arrive("sam");
    call.run_for(5s);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(datagrams.hits(), 0U), "datagrams");
  });
}

}  // namespace
}  // namespace lanternhall::story
