#include <gmock/gmock.h>

#include "log/talkative_call.h"

// What a disk holds after writes have failed or come late is not what memory holds.
namespace lanternhall::log_test {
namespace {

using control::Fetch;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class FailedWrites : public testing::TestWithParam<bool Node::*>, public TalkativeCall {
 protected:
  void spoil(Node& node, bool spoilt = true) { node.*GetParam() = spoilt; }
  void answer_fetches_only_from(const Node& source) {
    call.lose([&source](const Datagram& sent) { return sent.as<Fetch>() && &sent.to != &source; });
  }
};

INSTANTIATE_TEST_SUITE_P(, FailedWrites, testing::Values(&Node::disk_full, &Node::disk_hangs),
                         [](const auto& test) { return test.index == 0 ? "Full" : "Hung"; });

// The host of two writes its mark too, so these are syncs of 2.2 s.
TEST(SlowWrites, OfAPairAreNotTakenForHungOnesAgainAndAgain) {
  Call call;
  call.gather(2);
  call.quickest_write = call.slowest_write = 4400ms;
  const RequestId first = call[1].chat("first");
  ASSERT_TRUE(call.run_until([&] { return call[1].acked(first); }, 1min));
  call.run_for(30s);

  for (int line = 0; line < 3; ++line) {
    const RequestId next = call[1].chat(std::to_string(line));
    ASSERT_TRUE(call.run_until([&] { return call[1].acked(next); }, 10s)) << line;
  }
}

TEST_P(FailedWrites, EntriesThatWereNeverCommittedAreNotServedFromTheDisk) {
  call.gather(7);
  Node& sleeper = call.non_voter();
  Node& deposed = *call.host();
  sleeper.kill();
  call.isolate(deposed);
  deposed.chat("typed while cut off");
  call.run_for(100ms);
  spoil(deposed);
  call.run_for(4s);
  call.heal();
  talk(*call.host(), 400);

  answer_fetches_only_from(deposed);
  sleeper.start();
  call.run_for(10s);
  call.heal();
  // The judge fails the test if the sleeper has another event at any index.
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST_P(FailedWrites, WhatWasAppliedAndNeverWrittenComesAgainAtItsIndex) {
  call.gather(3);
  Node& unlucky = call[2];
  spoil(unlucky);
  call[0].chat("shown before the crash");
  call.run_for(500ms);
  ASSERT_THAT(unlucky.chats(), Contains("shown before the crash"));
  for (const auto& node : call.nodes()) node->kill();
  spoil(unlucky, false);

  unlucky.start();
  call.add().chat("from a newcomer");
  call.run_for(1min);
  EXPECT_EQ(call.host(), nullptr);
  call[0].start();
  call[1].start();
  EXPECT_TRUE(call.converges(30s)) << call.describe();
  EXPECT_THAT(unlucky.chats(), Contains("shown before the crash"));
}

TEST_P(FailedWrites, AVoterFetchesAgainWhatItsDiskMissed) {
  call.gather(4);
  Node& absent = call[3];
  Node& unlucky = call[2];
  leave(absent);
  spoil(unlucky);
  talk(call[0], 600);
  spoil(unlucky, false);
  call.gather(6);
  call.run_for(20s);
  ASSERT_THAT(call.voters(), Contains(&unlucky));

  answer_fetches_only_from(unlucky);
  absent.start();
  EXPECT_TRUE(call.converges(1min)) << call.describe();
  EXPECT_EQ(absent.chats().size(), lines);
}

TEST_P(FailedWrites, ANewcomerAppliesNothingUntilItsFolderHoldsALog) {
  call.gather(3);
  Node& newcomer = call.add();
  spoil(newcomer);
  call[0].chat("before it can write");
  call.run_for(10s);
  EXPECT_THAT(newcomer.chats(), Not(Contains("before it can write")));

  spoil(newcomer, false);
  EXPECT_TRUE(call.converges()) << call.describe();
  EXPECT_THAT(newcomer.chats(), Contains("before it can write"));
}

TEST_P(FailedWrites, ANewcomerThatCanStoreNothingGivesUpAndSaysWhy) {
  call.gather(3);
  Node& newcomer = call.add();
  spoil(newcomer);

  EXPECT_TRUE(call.run_until([&] { return !newcomer.running(); }, 35s));
  EXPECT_THAT(newcomer.told.join_refusal, HasSubstr("full or hung"));
}

}  // namespace
}  // namespace lanternhall::log_test
