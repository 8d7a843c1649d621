#include "stories/lost_calls.h"

// Where members hold the seats, the next meeting depends on how this one parts from the keeper.
namespace lanternhall::story {
namespace {

using testing::Contains;

class MembersAndKeeper : public testing::TestWithParam<uint64_t> {
 protected:
  void end_for(const Names& names) {
    call.submit("ada", {.kind = RequestKind::kEnd});
    for (const std::string& name : names)
      EXPECT_TRUE(call.run_until([&] { return !call.is_up(name); }, 25s)) << name;
  }

  Story call{
      {.seed = GetParam(), .video_kbps = 0, .council = CouncilPolicy::kMembers, .servers = 1}};
};

TEST_P(MembersAndKeeper, AnEndJustAfterTheServersRestartLeavesNobodyToWaitFor) {
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.set_server_up(0, false);
  call.set_server_up(0, true);
  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  end_for({"ada", "bo", "cy"});
  call.run_for(5s);
  call.restart("ada");
  say(call, "ada", "next week", 15s);
}

TEST_P(MembersAndKeeper, AGuestWhoLeftEarlyFollowsANewKey) {
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(12s);
  leave_in_turn(call, {"di"});
  say(call, "ada", "missed");
  leave_in_turn(call, {"bo", "cy", "ada"});
  suffer(call, Loss::kLogsAndKey);
  call.restart("ada");
  reopen_when_told(call, "ada");
  if (GetParam() % 2 == 0) leave_in_turn(call, {"ada"});
  call.restart("di");
  say(call, "di", "hello", 20s);
  EXPECT_THAT(call.chats("di"), Contains("missed"));
}

TEST_P(MembersAndKeeper, AModeratorWhoWaitsForVotersIsToldThatSheCanReopen) {
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  suffer(call, Loss::kLogsAndKey);
  call.run_for(6s);
  leave_in_turn(call, {"bo", "cy", "ada"});
  call.restart("ada");
  reopen_when_told(call, "ada");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembersAndKeeper, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace lanternhall::story
