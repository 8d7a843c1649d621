#include "stories/lost_calls.h"

// Expected failures of reopening. Each first shows that its story ends well without the trigger.
namespace lanternhall::story {
namespace {

// Ada dies while her canvass waits for Cy, who then thaws. The deputy is next in rank.
Answer chat_after_an_abandoned_canvass(const std::string& deputy) {
  Answer answer = Answer::kNone;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, deputy)), Answer::kAcked);
    call.run_for(1s);
    call.pause("cy");
    suffer(call, Loss::kLogs);
    call.run_for(6s);
    call.kill("ada");
    call.wake("cy");
    call.run_for(1min);
    answer = call.await(call.chat("bo", "still here"));
  });
  return answer;
}

TEST(KnownIssue, AReopeningIsFinishedThoughTheNextInRankMissedTheCanvass) {
  EXPECT_EQ(chat_after_an_abandoned_canvass("bo"), Answer::kAcked);
  const Answer answer = chat_after_an_abandoned_canvass("cy");

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, Answer::kAcked), "kAcked");
}

// Bo reopens after the loss that Ada misses. Then the server gets a new key, and Ada reopens.
std::string refusals_of_a_second_reopening(Loss missed) {
  std::string refusals;
  play_unchecked(with_a_lone_server(), [&](Story& call) {
    call.join_all({"ada", "bo", "cy"});
    EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
    leave_in_turn(call, {"ada", "cy", "bo"});
    suffer(call, missed);
    call.restart("bo");
    reopen_when_told(call, "bo");
    call.restart("cy");
    say(call, "cy", "carried", 20s);
    leave_in_turn(call, {"bo", "cy"});
    suffer(call, Loss::kLogsAndKey);
    for (const char* name : {"cy", "ada"}) call.restart(name);
    call.run_for(6s);
    EXPECT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "ada"); }, 20s));
    EXPECT_NE(call.await(call.submit("ada", {.kind = RequestKind::kReopen}), 1min), Answer::kNone);
    for (const Refused& refused : call.diary("ada").all<Refused>()) refusals += refused.why;
  });
  return refusals;
}

TEST(KnownIssue, AModeratorWhoMissedAChangeOfKeyReopensAtTheFirstTry) {
  EXPECT_EQ(refusals_of_a_second_reopening(Loss::kLogs), "");
  const std::string refusals = refusals_of_a_second_reopening(Loss::kLogsAndKey);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusals, ""), "the rendezvous does not answer");
}

// Cy leaves before Bo is promoted, and Bo later vouches for the server's new key.
bool cy_follows_a_new_key(bool saw_bo_kicked) {
  bool follows = false;
  play_unchecked(with_a_lone_server(CouncilPolicy::kMembers), [&](Story& call) {
    const auto order_for_bo = [&](RequestKind kind) {
      EXPECT_EQ(call.await(call.order("ada", kind, "bo")), Answer::kAcked);
    };
    call.join_all({"ada", "bo", "cy", "di"});
    call.run_for(3s);
    leave_in_turn(call, {"bo"});
    if (saw_bo_kicked) order_for_bo(RequestKind::kKick);
    call.run_for(2s);
    leave_in_turn(call, {"cy"});
    if (saw_bo_kicked) order_for_bo(RequestKind::kUnban);
    call.restart("bo");
    EXPECT_EQ(ask_though_kicked(call, "bo", {.text = "back"}), Answer::kAcked);
    call.run_for(3s);
    order_for_bo(RequestKind::kPromote);
    leave_in_turn(call, {"ada", "di", "bo"});
    suffer(call, Loss::kLogsAndKey);
    call.restart("bo");
    EXPECT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "bo"); }, 20s));
    EXPECT_EQ(ask_though_kicked(call, "bo", {.kind = RequestKind::kReopen}), Answer::kAcked);
    call.restart("cy");
    follows = call.run_until([&] { return call.state("cy") == PeerState::kConnected; }, 1min);
  });
  return follows;
}

TEST(KnownIssue, AGuestFollowsTheNewKeyOfAModeratorWhoseUnbanItMissed) {
  EXPECT_TRUE(cy_follows_a_new_key(false));
  const bool follows = cy_follows_a_new_key(true);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(follows), "follows");
}

}  // namespace
}  // namespace lanternhall::story
