#include "stories/lost_calls.h"

// Open bugs of a call whose server is down. Each test fails once its bug is mended.
namespace lanternhall::story {
namespace {

using enum RequestKind;

class KnownIssueInAnOutage : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
  }
  void lose_the_server() {
    call.set_rendezvous_up(false);
    call.run_for(7s);
  }
  void reload(const std::string& name) {
    call.kill(name);
    call.restart(name);
    call.run_for(10s);
  }

  Story call{with_a_lone_server()};
};

TEST_F(KnownIssueInAnOutage, OneWhoMissedANewInviteHearsTheCallAfterARestart) {
  call.kill("bo");
  ASSERT_EQ(call.await(call.order("ada", kReplaceInvite, {})), Answer::kAcked);
  lose_the_server();
  const size_t before = call.diary("bo").arrivals.size();
  call.count_as_cut_off("bo", true);
  reload("bo");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(call.diary("bo").arrivals.size(), before), "before");
}

TEST_F(KnownIssueInAnOutage, OneWhoRestartsAfterAnotherHasLeftIsHeard) {
  lose_the_server();
  leave_in_turn(call, {"cy"});
  reload("bo");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(call.peer("bo").may_send()), "may_send");
}

TEST_F(KnownIssueInAnOutage, AMuteThatWaitsStrikesOnlyOnce) {
  lose_the_server();
  call.order("ada", kMuteAll, {});
  call.run_for(2s);
  ASSERT_EQ(call.diary("bo").all<MicrophoneMuted>().size(), 1U);
  reload("bo");
  const size_t strikes = call.diary("bo").all<MicrophoneMuted>().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(strikes, 1U), "strikes");
}

TEST_F(KnownIssueInAnOutage, OneWhoseKickIsTakenBackGetsChatAgain) {
  lose_the_server();
  for (const RequestKind kind : {kKick, kUnban}) {
    call.order("ada", kind, "cy");
    call.run_for(4s);
    call.chat("bo", kind == kKick ? "good riddance" : "welcome back");
    call.run_for(4s);
  }
  const size_t lines = call.diary("cy").all<UnsavedLine>().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(lines, 0U), "lines");
}

TEST_F(KnownIssueInAnOutage, AHandThatWasRaisedOutOfReachKeepsItsPlace) {
  call.partition({"cy"}, 4s);
  const Ticket first = call.order("cy", kRaiseHand, {});
  call.run_for(2s);
  ASSERT_EQ(call.await(call.order("bo", kRaiseHand, {})), Answer::kAcked);
  ASSERT_EQ(call.await(first), Answer::kAcked);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call.peer("cy").meeting().hands.at(0), "cy"), "");
}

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
