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

TEST(KnownIssue, OneWhoMissedAnUnbanHearsItsTargetWithNobodyElseThere) {
  for (const bool chair_stays : {true, false}) {
    play_unchecked(with_a_lone_server(), [&](Story& call) {
      call.join_all({"ada", "bo", "cy"});
      ASSERT_EQ(call.await(call.order("ada", kKick, "cy")), Answer::kAcked);
      call.run_for(3s);
      call.partition({"bo"});
      ASSERT_EQ(call.await(call.order("ada", kUnban, "cy")), Answer::kAcked);
      call.restart("cy");
      ASSERT_TRUE(call.run_until([&] { return call.state("cy") == PeerState::kConnected; }));
      call.run_for(2s);
      call.set_rendezvous_up(false);
      if (!chair_stays) call.kill("ada");
      call.heal();
      call.run_for(10s);
      call.give_floor("cy");
      call.run_for(1s);
      const size_t before = call.diary("bo").arrivals.size();
      call.run_for(2s);
      const bool hears = call.diary("bo").arrivals.size() > before;
      if (chair_stays) {
        EXPECT_TRUE(hears);
      } else {
        EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(hears), "hears");
      }
      EXPECT_TRUE(call.is_up("cy"));
    });
  }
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
