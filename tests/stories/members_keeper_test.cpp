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
  reopen_without(call, "ada", {"bo", "cy", "di"});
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
  reopen_without(call, "ada", {"bo", "cy"});
}

TEST_P(MembersAndKeeper, AServerThatMayHaveMissedAnUnbanTellsNobodyThatTheyAreKicked) {
  const bool is_unbanned = GetParam() % 2 == 0;
  const Names voters{"ada", "bo", "cy"};
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, "di")), Answer::kAcked);
  call.run_for(3s);
  call.set_server_up(0, false);
  if (is_unbanned)
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnban, "di")), Answer::kAcked);
  for (const std::string& name : voters) call.kill(name);
  call.set_server_up(0, true);
  call.restart("di");
  call.run_for(6s);
  ASSERT_TRUE(call.is_up("di"));

  for (const std::string& name : voters) call.restart(name);
  say(call, "ada", "back");
  call.run_for(5s);
  ASSERT_EQ(call.is_up("di"), is_unbanned);
  if (is_unbanned) EXPECT_EQ(call.state("di"), PeerState::kConnected);
}

TEST_P(MembersAndKeeper, AServerThatHasYetToGetANewHostsLogTellsNobodyThatTheyAreKicked) {
  const bool is_unbanned = GetParam() % 2 == 0;
  const Names voters{"ada", "bo", "cy"};
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, "di")), Answer::kAcked);
  call.run_for(3s);
  call.set_server_up(0, false);
  for (int line = 0; line < 150; ++line) say(call, "ada", std::string(400, 'x'));
  if (is_unbanned)
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnban, "di")), Answer::kAcked);
  for (const std::string& name : voters) call.kill(name);
  call.set_server_up(0, true);
  call.restart("di");
  call.run_for(10s);

  call.partition({"di"}, kForever, false, true);
  call.impair(voters, {.up_kbps = 200}, 10s);
  for (const std::string& name : voters) call.restart(name);
  call.run_for(30s);
  ASSERT_EQ(call.is_up("di"), is_unbanned);
  call.heal();
  call.run_for(6s);
  if (is_unbanned) EXPECT_EQ(call.state("di"), PeerState::kConnected);
}

TEST_P(MembersAndKeeper, OneThatHasAllTheSeatsTellsThemAtOnce) {
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kKick, "cy")), Answer::kAcked);
  end_for({"ada", "bo"});
  call.run_for(1min);
  call.restart("cy");
  EXPECT_TRUE(call.run_until([&] { return !call.is_up("cy"); }, 3s));
}

TEST(MembersAndThreeServers, EmptiedOnesAreGivenTheLogInALaterMeetingToo) {
  Story call(seated_members({.video_kbps = 0}));
  call.join("ada");
  say(call, "ada", "last week");
  leave_in_turn(call, {"ada"});
  call.restart("ada");
  call.join_all({"bo", "cy"});
  call.run_for(10s);
  for (const size_t server : {0, 1, 2}) call.set_server_up(server, false, DiskFate::kEmpty);
  call.run_for(8s);
  for (const size_t server : {0, 1, 2}) call.set_server_up(server, true);
  say(call, "bo", "this week");
  call.run_for(10s);
  leave_in_turn(call, {"cy", "bo", "ada"});
  call.join("di");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembersAndKeeper, testing::Range<uint64_t>(1, 5));

Answer chat_after_a_death_a_join_and_a_restart(Duration from_death_to_join) {
  Answer answer = Answer::kNone;
  play_unchecked(with_a_lone_server(CouncilPolicy::kMembers), [&](Story& call) {
    call.join_all({"ada", "bo"});
    call.run_for(5s);
    call.kill("bo");
    call.run_for(from_death_to_join);
    call.arrive("cy");
    call.run_for(4s);
    say(call, "cy", "hello");
    call.kill("ada");
    call.restart("ada");
    answer = call.await(call.chat("ada", "back"), 1min);
  });
  return answer;
}

TEST(ARestartedHost, DoesNotWaitForACompanionWhoDiedAsANewcomerJoined) {
  for (const Duration between : {0s, 5s})
    EXPECT_EQ(chat_after_a_death_a_join_and_a_restart(between), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
