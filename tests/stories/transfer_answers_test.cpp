#include <gtest/gtest-spi.h>

#include "support/story.h"

// A request for a change of host is answered by what became of it, whoever hosts afterwards.
namespace lanternhall::story {
namespace {

class TransferAnswer : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "eli", "mod"});
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "mod")), Answer::kAcked);
    call.run_for(2s);
  }

  Story call{{.video_kbps = 0}};
};

TEST_F(TransferAnswer, IsNotTakenFromAHostThatHasChangedUnseen) {
  call.partition({"mod"});
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  const Ticket back = call.transfer_host("mod", "ada");
  EXPECT_EQ(call.await(back, 3s), Answer::kNone);
  call.heal();

  EXPECT_EQ(call.await(back), Answer::kRefused);
  call.run_for(5s);
  EXPECT_EQ(call.host(), "bo");
}

TEST_F(TransferAnswer, IsARefusalForAGuestThoughTheHostDiesJustThen) {
  call.kill("ada");
  const Ticket first = call.transfer_host("di");
  const Ticket second = call.transfer_host("eli");

  EXPECT_EQ(call.await(first), Answer::kRefused);
  EXPECT_EQ(call.await(second), Answer::kRefused);
}

TEST_F(TransferAnswer, ForThePresentHostNeedsTheRightToo) {
  EXPECT_EQ(call.await(call.transfer_host("di", "ada")), Answer::kRefused);
  EXPECT_EQ(call.await(call.transfer_host("mod", "ada")), Answer::kAcked);
  EXPECT_EQ(call.host(), "ada");
}

class MissedTransfer : public TransferAnswer, public testing::WithParamInterface<const char*> {};

TEST_P(MissedTransfer, IsAcknowledgedThoughTheRoleHasComeBackSince) {
  call.when("ada", TransferPhase::kPrepare, [&] { call.partition({"mod"}); });
  const Ticket ticket = call.transfer_host("mod", GetParam());
  ASSERT_TRUE(call.run_until([&] { return !call.host().empty() && call.host() != "ada"; }));
  call.run_for(3s);
  ASSERT_EQ(call.await(call.transfer_host("ada", "ada")), Answer::kAcked);
  call.run_for(1s);
  ASSERT_EQ(call.answer(ticket), Answer::kNone);
  call.heal();

  EXPECT_EQ(call.await(ticket), Answer::kAcked);
  call.run_for(3s);
  EXPECT_EQ(call.host(), "ada");
}

INSTANTIATE_TEST_SUITE_P(NamedOrNot, MissedTransfer, testing::Values("bo", ""));

TEST(RefusedTransfer, DoesNotHappenWhenASuccessorThatStoodUnheardIsHeardAgain) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 100});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.mark();
  const Ticket ticket = call.transfer_host("ada", "bo");
  ASSERT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kRootBegan) > 0; }));
  call.run_for(30ms);
  call.partition({"bo"}, 5s, true);
  call.run_for(12s);

  EXPECT_GT(call.count("bo", TraceKind::kStood), 0U);
  EXPECT_EQ(call.answer(ticket), Answer::kRefused);
  EXPECT_EQ(call.count("bo", TraceKind::kHostBegan), 0U);
}

// The others cannot tell whether it had heard that its first entry was committed.
TEST(KnownIssue, ATransferIsAcknowledgedThoughItsSuccessorDiedBetweenElectionAndHosting) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 100});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.mark();
  const Ticket ticket = call.transfer_host("ada", "bo");
  ASSERT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kElected) > 0; }));
  call.run_for(80ms);
  call.kill("bo");
  const Answer answer = call.await(ticket);
  ASSERT_EQ(call.count("bo", TraceKind::kHostBegan), 0U);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, Answer::kRefused), "answer");
}

TEST_F(TransferAnswer, ToASleeperIsARefusalAndChangesNothing) {
  for (const char* sleeper : {"bo", "cy", "di"}) {
    call.tell(sleeper, [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
    EXPECT_EQ(call.await(call.transfer_host("ada", sleeper)), Answer::kRefused) << sleeper;
    call.run_for(3s);
    EXPECT_EQ(call.host(), "ada") << sleeper;
  }
}

}  // namespace
}  // namespace lanternhall::story
