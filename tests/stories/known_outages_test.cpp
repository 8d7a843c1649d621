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

TEST(KnownIssue, OneWhoMissedItsAdmissionAndGetsNoAnswerDoesNotSayThatItWaits) {
  play_unchecked({.video_kbps = 0, .first_invite = true}, [](Story& call) {
    call.join("ada");
    ASSERT_EQ(call.await(call.order("ada", kDoor, "lobby")), Answer::kAcked);
    call.run_for(3s);
    call.arrive("flo");
    ASSERT_TRUE(call.run_until([&] { return !call.peer("ada").meeting().waiting.empty(); }));
    call.run_for(200ms);
    call.partition({"flo"}, 1s);
    ASSERT_EQ(call.await(call.order("ada", kAdmit, "flo")), Answer::kAcked);
    call.pause("ada");
    call.run_for(6s);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call.state("flo"), PeerState::kDisconnected), "flo");
  });
}

TEST(KnownIssue, OneWhoRestartsInAnOutageAfterAnotherHasDiedIsHeard) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  call.set_rendezvous_up(false);
  call.run_for(7s);
  for (const char* name : {"bo", "cy"}) call.kill(name);
  call.restart("bo");
  call.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(call.peer("bo").may_send()), "may_send");
}

}  // namespace
}  // namespace lanternhall::story
