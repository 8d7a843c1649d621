#include "stories/small_meeting.h"

// Requests that are made before their run has caught up with the call.
namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::ElementsAre;

class EarlyRequests : public SmallMeeting {
 protected:
  void SetUp() override {
    meet({"ada", "bo", "cy", "di"});
    expect_acked({call.transfer_host("ada", "bo")});
  }
  void restart_offline(const std::string& name) {
    call.run_for(1s);
    call.kill(name);
    call.partition({name});
    call.restart(name);
    call.run_for(100ms);
  }
};

TEST_F(EarlyRequests, ABallotIsCountedAndItsRetryIsAcknowledged) {
  hold_vote();
  call.lose(Channel::kLog).to("cy");
  cast("cy", 7);
  ASSERT_TRUE(call.run_until([&] { return count_of("ada", EventKind::kBallot) == 1; }));
  for (const char* name : {"cy", "di"}) restart_offline(name);
  const std::vector ballots{cast("cy", 7), cast("di", 8)};
  call.heal();
  expect_acked(ballots);
  EXPECT_THAT(vote("di").totals, ElementsAre(2, 0));
}

TEST_F(EarlyRequests, ABallotWaitsForTheOpeningThatItsMemberHasYetToHearOf) {
  call.partition({"di"}, 3s);
  hold_vote();
  expect_acked({cast("di")});
}

TEST_F(EarlyRequests, ABallotInAVoteThatNeverOpenedIsRefused) {
  const Ticket ballot = call.submit("di", {.kind = kVote, .target = "Yes", .vote = 999});
  EXPECT_EQ(call.await(ballot, 5s), Answer::kRefused);
}

TEST_F(EarlyRequests, ADeletionErasesWhatTheFolderHeldAndNoLaterLine) {
  say(call, "cy", "something rude");
  restart_offline("ada");
  const Ticket deletion = call.order("ada", kDeleteChat, "");
  call.run_for(3s);
  say(call, "cy", "the motion is carried");
  call.heal();
  expect_acked({deletion});
  call.join("ed");
  ASSERT_TRUE(call.settle());
  EXPECT_THAT(call.chats("ed"), ElementsAre("the motion is carried"));
}

TEST_F(EarlyRequests, OrdersAtTheStartOfTheNextMeetingCount) {
  say(call, "cy", "something rude");
  leave_in_turn(call, {"ada", "bo", "cy", "di"});
  call.run_for(1min);
  call.restart("ada");
  call.run_for(1ms);
  expect_acked({call.order("ada", kDeleteChat, ""), call.order("ada", kDoor, "lobby"),
                call.order("ada", kEnd, "")});
}

TEST_F(EarlyRequests, AnOrderDoesNotFallOnALaterNamesake) {
  restart_offline("ada");
  const std::vector orders{call.order("ada", kPromote, "di"), call.order("ada", kKick, "di")};
  leave_in_turn(call, {"di"});
  call.join("d\u0456");
  call.heal();
  for (const Ticket& order : orders) EXPECT_EQ(call.await(order, 20s), Answer::kRefused);
}

TEST_F(EarlyRequests, AClosingDoesNotCloseALaterVote) {
  ask("ada", kPromote, "bo");
  hold_vote();
  restart_offline("ada");
  const Ticket closing = call.order("ada", kCloseVote, "");
  ask("bo", kCloseVote);
  expect_acked({open_vote("bo")});
  call.heal();
  EXPECT_EQ(call.await(closing, 20s), Answer::kRefused);
  EXPECT_TRUE(vote("bo").is_open);
}

TEST_F(EarlyRequests, AClosingClosesTheVoteThatTheFolderShows) {
  hold_vote();
  restart_offline("ada");
  const Ticket closing = call.order("ada", kCloseVote, "");
  say(call, "cy", "still here");
  call.heal();
  expect_acked({closing});
}

TEST_F(EarlyRequests, AnEndDoesNotEndALaterMeeting) {
  restart_offline("ada");
  const Ticket end = call.order("ada", kEnd, "");
  leave_in_turn(call, {"di", "cy", "bo"});
  call.run_for(40s);
  call.join("ed");
  call.heal();
  EXPECT_EQ(call.await(end, 20s), Answer::kRefused);
  EXPECT_EQ(count_of("ed", EventKind::kEnd), 0U);
}

// Whether the `end` was stored, and when each run learns of it, depends on the seed.
TEST(ALineThatIsGivenUpWithItsMeeting, HoldsUpNoLaterLineOfARunThatHadNotJoined) {
  const Names restarted{"ada", "bo", "cy", "di"};
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Story call(seated_members({.seed = seed, .video_kbps = 0, .servers = 1}));
    call.join_all({"ada", "bo", "cy", "di", "ed"});
    ASSERT_TRUE(call.run_until([&] { return call.voters().size() == 5; }, 20s));
    call.run_for(1s);
    for (const char* name : {"bo", "cy", "di"}) call.pause(name);
    call.order("ada", kEnd, "");
    call.run_for(200ms);
    for (const std::string& name : restarted) call.kill(name);
    call.run_for(4s);
    for (const std::string& name : restarted) {
      call.restart(name);
      call.run_for(seed * 20ms);
      call.chat(name, "is anyone there?");
    }
    call.run_for(30s);
    for (const std::string& name : restarted) {
      if (call.is_active(name)) say(call, name, "hello again");
    }
  }
}

}  // namespace
}  // namespace lanternhall::story
