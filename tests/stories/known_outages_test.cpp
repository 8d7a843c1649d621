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

TEST(RestartInAnOutage, OneWhoOnlyListensIsNotToldThatItsSoundGoesOn) {
  for (const bool is_one_missing : {true, false}) {
    Story call(with_a_lone_server());
    call.join_all({"ada", "bo", "cy"});
    call.set_rendezvous_up(false);
    call.run_for(7s);
    if (is_one_missing) call.kill("cy");
    call.kill("bo");
    call.restart("bo");
    call.run_for(6s);
    EXPECT_THAT(call.diary("bo").all<StateChanged>().back().why,
                testing::HasSubstr(is_one_missing ? "only listens" : "Sound and video go on"));
  }
}

// Ada and Bo hear nothing of Cy or the server in either story, and Ada is the only moderator.
TEST(RestartInAnOutage, AGuestsDeathCannotBeToldFromItsStandingInBeyondASplit) {
  for (const bool is_dead : {true, false}) {
    play_unchecked(with_a_lone_server(), [&](Story& call) {
      call.join_all({"ada", "bo", "cy"});
      call.set_rendezvous_up(false);
      call.run_for(7s);
      call.kill("bo");
      call.partition({"ada", "bo"});
      if (is_dead) call.kill("cy");
      call.set_rendezvous_up(true);
      call.run_for(20s);
      if (!is_dead) {
        ASSERT_EQ(call.await(call.order("cy", kMute, "bo")), Answer::kAcked);
      }
      call.restart("bo");
      call.run_for(5s);
      EXPECT_FALSE(call.peer("bo").may_send());
    });
  }
}

}  // namespace
}  // namespace lanternhall::story
