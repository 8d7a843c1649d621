#include <gtest/gtest-spi.h>

#include "support/story.h"

// The harness itself: each of its faults really lands, and each of its measures can fail.
namespace lanternhall::story {
namespace {

class Harness : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di"});
    call.place("di", "ada");
    call.run_for(1s);
    call.mark();
  }

  Story call;
};

TEST_F(Harness, AnUndisturbedMemberMissesNothing) {
  EXPECT_EQ(call.await(call.chat("cy", "hello")), Answer::kAcked);
  call.run_for(2s);

  EXPECT_EQ(call.host(), "ada");
  EXPECT_THAT(call.chats("di"), testing::ElementsAre("hello"));
  EXPECT_LT(call.gap("di"), 40ms);
  EXPECT_EQ(call.missed("di"), 0U);
}

TEST_F(Harness, ALostFeedShowsAsAGapAndMissedPackets) {
  call.lose(Channel::kFeed).to("di");
  call.run_for(1s);

  EXPECT_GT(call.gap("di"), 900ms);
  EXPECT_GT(call.missed("di"), 25U);
}

TEST_F(Harness, ARuleTakesOnlyItsOwnKindOfMessage) {
  const Rule& lost = call.lose(tree::Grant{}).from("bo").to("di").once();
  const Rule& prepares = call.watch(tree::Prepare{}).from("di");

  EXPECT_EQ(call.await(call.move("di", "bo")), Answer::kAcked);
  EXPECT_EQ(lost.hits(), 1U);
  EXPECT_GE(prepares.hits(), 2U);
  EXPECT_EQ(call.parent("di"), "bo");
}

TEST_F(Harness, RepeatedDatagramsReachTheReplayWindow) {
  call.repeat(Channel::kFeed).to("di").times(5);
  call.run_for(1s);

  EXPECT_EQ(call.stats("di").counters.replayed_dropped, 5U);
}

TEST_F(Harness, ADelayHoldsAMessageBack) {
  call.delay(control::MessageType::kSubmit, 700ms).from("di");
  const Ticket ticket = call.chat("di", "late");

  EXPECT_EQ(call.await(ticket, 600ms), Answer::kNone);
  EXPECT_EQ(call.await(ticket), Answer::kAcked);
}

TEST_F(Harness, AStrikeLandsAtItsPhase) {
  call.when("di", TraceKind::kAttemptProbing, [&] { call.kill("bo"); });

  EXPECT_EQ(call.await(call.move("di", "bo")), Answer::kRefused);
  EXPECT_EQ(call.parent("di"), "ada");
  EXPECT_EQ(call.count("di", TraceKind::kAttemptCommitting), 0U);
}

TEST(HarnessVerdict, AStepThatNeverComesFailsTheTest) {
  EXPECT_NONFATAL_FAILURE(Story().when("ada", kRollback, [] {}), "never happened");
}

}  // namespace
}  // namespace lanternhall::story
