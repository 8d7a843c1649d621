#include <gtest/gtest-spi.h>

#include <set>

#include "stories/lost_calls.h"

// A lone server that loses its disk, and the new history in which its calls go on.
namespace lanternhall::story {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Reopening : public testing::TestWithParam<DiskFate> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy"});
    call.run_for(12s);  // so that an old disk knows the call
    say(call, "bo", "one");
    call.run_for(3s);
  }

  void lose_the_servers_disk() {
    call.set_server_up(0, false, GetParam());
    call.run_for(1s);
    call.set_server_up(0, true);
  }
  Ticket reopen(const std::string& who) { return call.submit(who, {.kind = RequestKind::kReopen}); }
  size_t histories(const std::string& of) const {
    std::set<uint64_t> ids;
    for (const HistoryBegan& history : call.diary(of).all<HistoryBegan>()) ids.insert(history.id);
    return ids.size();
  }

  Story call{{.council = CouncilPolicy::kServers, .servers = 1}};
};

TEST_P(Reopening, AMeetingWithEveryonePresentGoesOnUnasked) {
  lose_the_servers_disk();
  say(call, "cy", "two");
  EXPECT_TRUE(call.settle());
  EXPECT_EQ(histories("bo"), 2);
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name, DiskFate::kEmpty);
  call.restart("bo");
  say(call, "bo", "three", 10s);
  EXPECT_THAT(call.chats("bo"), ElementsAre("one", "two", "three"));
}

TEST_P(Reopening, WithAMemberMissingItWaitsForAModeratorToForceIt) {
  call.kill("cy");
  lose_the_servers_disk();
  const Ticket waiting = call.chat("bo", "two");
  EXPECT_EQ(call.await(waiting, 40s), Answer::kNone);
  EXPECT_THAT(last_reason(call, "ada"), HasSubstr("`reopen`"));
  EXPECT_EQ(call.await(reopen("bo")), Answer::kRefused);
  EXPECT_EQ(call.await(call.submit("bo", forced_reopening())), Answer::kRefused);
  const Ticket asked = reopen("ada");
  EXPECT_EQ(call.await(asked, 1min), Answer::kNone);
  EXPECT_THAT(awaited_by(call, "ada"), ElementsAre("cy"));
  EXPECT_EQ(call.await(reopen("ada")), Answer::kRefused);
  EXPECT_EQ(call.await(call.submit("ada", forced_reopening())), Answer::kAcked);
  EXPECT_EQ(call.answer(asked), Answer::kAcked);
  EXPECT_EQ(call.await(waiting), Answer::kAcked);
  call.restart("cy");
  EXPECT_TRUE(call.settle());
  EXPECT_THAT(call.chats("cy"), ElementsAre("one", "two"));
}

TEST_P(Reopening, AnIdleCallIsNotResumedFromWhatTheServerStillHas) {
  for (const char* name : {"ada", "bo", "cy"}) call.kill(name);
  lose_the_servers_disk();
  call.restart("bo");
  call.run_for(20s);
  EXPECT_EQ(call.host(), "");
  EXPECT_THAT(last_reason(call, "bo"), HasSubstr("`reopen`"));
  call.restart("ada");
  EXPECT_EQ(call.await(call.submit("ada", forced_reopening())), Answer::kAcked);
  say(call, "bo", "two");
  EXPECT_THAT(call.chats("bo"), ElementsAre("one", "two"));
}

TEST_P(Reopening, WaitsForAbsentMembersAndKeepsTheLineThatOnlyTheyHold) {
  leave_in_turn(call, {"ada"});
  say(call, "cy", "carried");
  leave_in_turn(call, {"bo", "cy"});
  call.keeper_config().restore = true;
  lose_the_servers_disk();
  call.restart("ada");
  const Ticket asked = reopen("ada");
  EXPECT_EQ(call.await(asked, 1min), Answer::kNone);
  EXPECT_THAT(awaited_by(call, "ada"), ElementsAre("bo", "cy"));
  EXPECT_THAT(last_reason(call, "ada"), HasSubstr("waits for bo and cy"));

  call.restart("bo");
  EXPECT_EQ(call.await(asked, 20s), Answer::kNone);
  EXPECT_THAT(awaited_by(call, "ada"), ElementsAre("cy"));

  call.restart("cy");
  EXPECT_EQ(call.await(asked, 15s), Answer::kAcked);
  EXPECT_THAT(call.chats("ada"), ElementsAre("one", "carried"));
}

TEST_P(Reopening, WaitsForAGuestWhoLeftOnlyIfNobodySawTheServerFail) {
  leave_in_turn(call, {"bo"});
  call.keeper_config().restore = true;
  lose_the_servers_disk();
  say(call, "cy", "two", 15s);
  leave_in_turn(call, {"ada", "cy"});
  call.keeper_config().restore = true;
  lose_the_servers_disk();
  for (const char* name : {"ada", "cy"}) call.restart(name);
  reopen_without(call, "ada", {"bo"});
}

TEST_P(Reopening, WaitsForMembersWhoWentOnWhileTheModeratorWasCutOff) {
  call.partition({"ada"});
  say(call, "bo", "carried");
  call.run_for(1min);
  call.kill("ada");
  leave_in_turn(call, {"bo", "cy"});
  call.heal();
  call.keeper_config().restore = true;
  call.set_server_up(0, false, DiskFate::kEmpty);
  call.set_server_up(0, true);
  call.restart("ada");
  EXPECT_EQ(call.await(reopen("ada"), 30s), Answer::kNone);
  EXPECT_THAT(awaited_by(call, "ada"), ElementsAre("bo", "cy"));
}

TEST_P(Reopening, EventsThatOnlyTheHostsDiskHoldsAreUploadedToo) {
  call.leave("cy");
  call.run_for(12s);
  constexpr size_t kLines = 340;  // more than memory keeps
  for (size_t line = 0; line < kLines; ++line)
    say(call, "ada", std::to_string(line) + std::string(890, '.'));
  lose_the_servers_disk();
  say(call, "bo", "two", 15s);
  for (const char* name : {"ada", "bo"}) call.kill(name);
  call.restart("cy");
  say(call, "cy", "three", kVisitorsWait);
  EXPECT_EQ(call.chats("cy").size(), kLines + 3);
}

TEST_P(Reopening, AHostThatJoinedLateFirstFetchesWhatTheOthersHold) {
  call.leave("cy");
  constexpr size_t kLines = 60;  // so that a newcomer starts from a snapshot
  for (size_t line = 0; line < kLines; ++line) say(call, "ada", std::string(890, '.'));
  call.join("di");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "di")), Answer::kAcked);
  EXPECT_EQ(call.await(call.transfer_host("ada", "di")), Answer::kAcked);
  lose_the_servers_disk();
  say(call, "bo", "two", 15s);
  for (const char* name : {"ada", "bo", "di"}) call.kill(name);
  call.restart("cy");
  say(call, "cy", "three", kVisitorsWait + 500ms);  // the line goes in only with its next try
  EXPECT_EQ(call.chats("cy").size(), kLines + 3);
}

INSTANTIATE_TEST_SUITE_P(Disks, Reopening, testing::Values(DiskFate::kOld, DiskFate::kEmpty));

TEST(TheChecker, ExcusesNoWaitForAReopeningThatNeedsNobody) {
  testing::TestPartResultArray violations;
  {
    const testing::ScopedFakeTestPartResultReporter set_aside(&violations);
    Story call({.video_kbps = 0, .council = CouncilPolicy::kServers, .servers = 1});
    call.join_all({"ada", "bo"});
    call.lose(Channel::kLog);  // of which the checker knows nothing
    call.set_server_up(0, false, DiskFate::kEmpty);
    call.set_server_up(0, true);
    call.run_for(11s);
  }
  ASSERT_GT(violations.size(), 0);
  EXPECT_THAT(violations.GetTestPartResult(0).message(), HasSubstr("no host for 6 s"));
}

TEST(ReopeningIsRefused, IfAskedBeforeTheHostOfAHealthyCallIsHeard) {
  Story call(kept_by_servers());
  call.join_all({"ada", "bo"});
  call.kill("ada");
  say(call, "bo", "one");
  call.mark();
  call.restart("ada");
  EXPECT_EQ(call.await(call.submit("ada", {.kind = RequestKind::kReopen})), Answer::kRefused);
  EXPECT_TRUE(call.settle());
  EXPECT_EQ(call.count("ada", TraceKind::kStood), 0);
}

// The reopener joined in a later meeting, so it holds none of the events that the other lacks.
TEST(ReopeningFromASnapshot, AMemberWhoWasAwayResumesAndIsToldWhatItLacks) {
  Story call({.council = CouncilPolicy::kServers, .servers = 1});
  call.join_all({"ada", "bo"});
  call.leave("bo");
  call.run_for(4s);
  say(call, "ada", "one");
  call.leave("ada");
  call.run_for(4s);
  call.restart("ada");
  call.join("cy");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "cy")), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  say(call, "cy", "before");
  call.set_server_up(0, false, DiskFate::kEmpty);
  call.set_server_up(0, true);
  reopen_without(call, "cy", {"ada"});
  say(call, "cy", "two", 10s);
  call.leave("cy");
  call.run_for(4s);
  call.restart("bo");
  say(call, "bo", "three", 4s);
  const std::vector<Forgotten> told = gaps_of(call, "bo");
  ASSERT_EQ(told.size(), 1);
  EXPECT_EQ(told[0].first, 4);
  EXPECT_THAT(call.chats("bo"), ElementsAre("before", "two", "three"));
  call.run_for(3s);
  call.kill("bo");
  call.restart("bo");
  say(call, "bo", "four");
}

TEST(ReopeningFromASnapshot, AMemberWhoHadNoVoteKeepsItsEventsAndSkipsNoneUntold) {
  Story call(seated_members({.servers = 1}));
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.join("di");
  say(call, "ada", "one");
  call.run_for(1s);
  ASSERT_THAT(call.voters(), testing::Not(testing::Contains("di")));
  for (const char* name : {"di", "cy", "bo", "ada"}) {
    call.leave(name);
    call.run_for(4s);
  }
  call.restart("ada");
  call.join("ed");
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kPromote, "ed")), Answer::kAcked);
  leave_in_turn(call, {"ada"});
  call.set_server_up(0, false, DiskFate::kEmpty);
  call.set_server_up(0, true);
  reopen_without(call, "ed", {"ada"});
  say(call, "ed", "two", 10s);
  call.leave("ed");
  call.run_for(500ms);
  call.restart("di");
  say(call, "di", "three", 15s);

  const std::vector<Forgotten> told = gaps_of(call, "di");
  ASSERT_EQ(told.size(), 1);
  EXPECT_EQ(told[0].first, 7);
}

// The checker is right that her event's index is used again, so its findings are set aside.
std::vector<JoinRefused> return_after_an_old_disk_went_unnoticed(const Names& hosts) {
  testing::TestPartResultArray violations;
  const testing::ScopedFakeTestPartResultReporter set_aside(&violations);
  Story call({.council = CouncilPolicy::kServers, .servers = 1});
  call.join_all({"ada", "bo"});
  call.leave("bo");
  call.run_for(20s);
  say(call, "ada", "late");
  call.run_for(3s);
  call.kill("ada");
  call.set_server_up(0, false, DiskFate::kOld);
  call.set_server_up(0, true);
  for (const std::string& host : hosts) {
    host == "bo" ? call.restart(host) : call.arrive(host);
    for (int line = 0; line < 5; ++line) say(call, host, "other", 10s);
    if (host == hosts.back()) break;
    call.kill(host);
    call.run_for(40s);
  }
  call.run_for(4s);
  call.restart("ada");
  call.run_for(10s);
  // Her receipt may have shown the server that it forgot.
  if (call.is_up("ada")) call.submit("ada", forced_reopening());
  call.run_for(10s);
  return call.diary("ada").all<JoinRefused>();
}

TEST(AnOldDiskThatNobodyExposes, IsToldAsAForkToWhoeverKnewMore) {
  for (const Names& hosts : {Names{"bo"}, Names{"newcomer"}, Names{"bo", "newcomer"}}) {
    EXPECT_THAT(return_after_an_old_disk_went_unnoticed(hosts),
                ElementsAre(testing::FieldsAre(HasSubstr("forked"), Cause::kForked)))
        << testing::PrintToString(hosts);
  }
}

TEST(AModeratorWithAnEmptyFolder, ReopensFromTheBackupAndWhatGuestsHold) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  say(call, "bo", "backed up");
  call.run_for(12s);
  call.kill("ada", DiskFate::kEmpty);
  call.kill("cy", DiskFate::kEmpty);
  say(call, "bo", "carried", 10s);
  suffer(call, Loss::kRestored);
  for (const char* name : {"ada", "cy"}) call.restart(name);
  EXPECT_EQ(call.await(call.submit("cy", forced_reopening()), 15s), Answer::kRefused);
  reopen_without(call, "ada", {"ada", "cy"});  // their lost folders may have held more
  EXPECT_THAT(call.chats("ada"), ElementsAre("backed up", "carried"));
}

TEST(ReopeningIsRefused, WhileTheCallHasAHostOrItsMembersAreTheCouncil) {
  for (const CouncilPolicy council : {CouncilPolicy::kServers, CouncilPolicy::kMembers}) {
    Story call({.council = council});
    call.join_all({"ada", "bo"});
    EXPECT_EQ(call.await(call.submit("ada", {.kind = RequestKind::kReopen})), Answer::kRefused);
  }
}

}  // namespace
}  // namespace lanternhall::story
