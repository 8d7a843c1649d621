#include "stories/kept_calls.h"

// Each request ends in an answer, and `acked` means that the thing is so.
namespace lanternhall::story {
namespace {

class ChangeOfCouncil : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(3s);
    call.set_rendezvous_up(false);
    call.run_for(5s);
    change = call.order("ada", RequestKind::kSetCouncil, "servers");
    ASSERT_EQ(call.await(change), Answer::kNone);
  }

  Story call{seated_members({.video_kbps = 0})};
  Ticket change;
};

TEST_F(ChangeOfCouncil, IsAcknowledgedOnceTheServersStoreTheEvents) {
  say(call, "ada", "the members go on");
  EXPECT_EQ(call.stats("bo").council, CouncilPolicy::kMembers);
  call.set_rendezvous_up(true);
  EXPECT_EQ(call.await(change), Answer::kAcked);
  EXPECT_EQ(call.stats("ada").council, CouncilPolicy::kServers);
  EXPECT_FALSE(call.stats("ada").voter);
}

TEST_F(ChangeOfCouncil, IsRefusedIfALaterOrderUndoesItFirst) {
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kSetCouncil, "members")), Answer::kAcked);
  EXPECT_EQ(call.answer(change), Answer::kRefused);
}

TEST(LostDisk, ADroppedMembersLineIsAnsweredThoughNobodyHasWhatItMissed) {
  Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
  call.join("ada");
  call.leave("ada");
  call.run_for(4s);
  call.restart("ada");
  call.join("bo");
  call.run_for(2s);
  call.partition({"bo"});
  const Ticket line = call.chat("bo", "hello");
  for (int count = 0; count < 60; ++count) say(call, "ada", std::string(800, 'x'));
  call.join("cy");
  call.run_for(40s);
  ASSERT_EQ(call.await(call.transfer_host("ada", "cy")), Answer::kAcked);
  call.run_for(2s);
  call.set_server_up(0, false, DiskFate::kEmpty);
  call.run_for(1s);
  call.set_server_up(0, true);
  say(call, "ada", "we go on");
  call.leave("ada");
  call.run_for(4s);
  call.heal();
  EXPECT_EQ(call.await(line, 30s), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
