#include "support/story.h"

// Promise 2 when the host's only companion fails, so that one disk is all that is left.
namespace lanternhall::story {
namespace {

// The parameter is how long after the companion's death the host chats: before or after it notices.
class CallOfTwo : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo"});
    call.run_for(1s);
    call.kill("bo");
    call.run_for(GetParam());
    ticket = call.chat("ada", "are you there?");
    EXPECT_EQ(call.await(ticket, 3s), Answer::kNone);
  }

  Story call;
  Ticket ticket;
};

TEST_P(CallOfTwo, LosingTheHostsDiskLosesNothingThatWasAcknowledged) {
  call.kill("ada", DiskFate::kEmpty);
  call.restart("ada");
  call.restart("bo");

  EXPECT_EQ(call.await(call.chat("bo", "back"), 10s), Answer::kAcked);
  EXPECT_TRUE(call.settle());
  EXPECT_THAT(call.chats("ada"), testing::ElementsAre("back"));
}

TEST_P(CallOfTwo, TheChatIsAcknowledgedWhenTheCompanionReturns) {
  call.restart("bo");
  EXPECT_EQ(call.await(ticket, 2s), Answer::kAcked);
}

TEST_P(CallOfTwo, TheChatIsAcknowledgedWhenSomeoneElseJoins) {
  call.arrive("cy");
  EXPECT_EQ(call.await(ticket, 2s), Answer::kAcked);
}

TEST_P(CallOfTwo, TheHostGoesOnAloneOnceTheCompanionHasExpired) {
  EXPECT_EQ(call.await(ticket, 32s), Answer::kAcked);
  EXPECT_TRUE(call.settle());
}

INSTANTIATE_TEST_SUITE_P(Chat, CallOfTwo, testing::Values(100ms, 3s));

}  // namespace
}  // namespace lanternhall::story
