// A reopening that nobody has forced has every event that a member on its list holds. An answer
// from that member is not enough.

#include "stories/lost_calls.h"

namespace lanternhall::story {
namespace {

using enum RequestKind;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kManyLines = 200;

void write_many_lines(Story& call, const std::string& who) {
  for (size_t line = 0; line < kManyLines; ++line)
    say(call, who, who + std::to_string(line) + std::string(880, '.'));
}

void order(Story& call, const std::string& who, RequestKind kind, const std::string& target = {}) {
  EXPECT_EQ(call.await(call.order(who, kind, target), 20s), Answer::kAcked) << target;
}

Ticket ask_when_told(Story& call, const std::string& who) {
  EXPECT_TRUE(call.run_until([&] { return is_told_to_reopen(call, who); }, 20s)) << who;
  return call.submit(who, {.kind = kReopen});
}

void expect_it_to_wait(Story& call, const Ticket& asked, const Names& absent) {
  EXPECT_EQ(call.await(asked, 30s), Answer::kNone);
  EXPECT_EQ(awaited_by(call, asked.who), absent);
}

// Returns when the holder has handed over a part of many lines.
void begin_to_hand_over(Story& call, const std::string& holder) {
  call.impair({holder}, {.up_kbps = 250});
  const Rule& salvage = call.watch(control::MessageType::kSalvage).from(holder);
  EXPECT_TRUE(call.run_until([&] { return salvage.hits() > 30; }, 30s));
}

class AHolder : public testing::TestWithParam<Loss> {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo"});
    call.run_for(12s);
  }
  // Only Bo has the lines.
  Ticket ask_for_bos_lines() {
    leave_in_turn(call, {"ada"});
    write_many_lines(call, "bo");
    leave_in_turn(call, {"bo"});
    suffer(call, GetParam());
    call.restart("ada");
    return ask_when_told(call, "ada");
  }

  Story call{with_a_lone_server()};
};

TEST_P(AHolder, WhoDropsOutHalfwayIsAwaited) {
  const Ticket asked = ask_for_bos_lines();
  call.restart("bo");
  begin_to_hand_over(call, "bo");
  call.partition({"bo"});
  expect_it_to_wait(call, asked, {"bo"});
  call.heal();
  EXPECT_EQ(call.await(asked, 40s), Answer::kAcked);
  EXPECT_EQ(call.chats("ada").size(), kManyLines);
}

TEST_P(AHolder, WhoOnlyLooksInIsAwaited) {
  const Ticket asked = ask_for_bos_lines();
  call.restart("bo");
  begin_to_hand_over(call, "bo");
  leave_in_turn(call, {"bo"});
  call.heal();
  expect_it_to_wait(call, asked, {"bo"});
  call.restart("bo");
  EXPECT_EQ(call.await(asked, 20s), Answer::kAcked);
  EXPECT_EQ(call.chats("ada").size(), kManyLines);
}

TEST_P(AHolder, WhoNeverComesBackDoesNotStopAForcedReopening) {
  const Ticket asked = ask_for_bos_lines();
  call.restart("bo");
  begin_to_hand_over(call, "bo");
  call.kill("bo");
  expect_it_to_wait(call, asked, {"bo"});
  EXPECT_EQ(call.await(call.submit("ada", forced_reopening()), 15s), Answer::kAcked);
  EXPECT_GT(call.chats("ada").size(), 10);
  say(call, "ada", "we go on");
}

TEST_P(AHolder, WhoComesWithAnEmptyFolderIsAwaited) {
  leave_in_turn(call, {"ada"});
  say(call, "bo", "carried");
  call.kill("bo", DiskFate::kEmpty);
  suffer(call, GetParam());
  for (const char* name : {"ada", "bo"}) call.restart(name);
  expect_it_to_wait(call, ask_when_told(call, "ada"), {"bo"});
}

// Ada still lists Bo as present, so his empty folder copies her log, which has his last join.
TEST_P(AHolder, WhoseEmptyFolderHasCopiedTheLogIsAwaited) {
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(2s);
  call.partition({"ada"});
  say(call, "bo", "carried");
  call.kill("bo", DiskFate::kEmpty);
  suffer(call, GetParam());
  call.heal();
  call.restart("bo");
  call.run_for(15s);
  expect_it_to_wait(call, ask_when_told(call, "ada"), {"bo"});
}

// Ada hosts on while the server is down, and writes a join for the empty folder.
TEST_P(AHolder, WhoseEmptyFolderHasAnUnsavedJoinIsAwaited) {
  call.partition({"ada"});
  say(call, "bo", "carried", 10s);
  call.kill("bo", DiskFate::kEmpty);
  call.set_server_up(0, false, DiskFate::kEmpty);
  *call.keeper_config().memory = {};
  call.heal();
  call.restart("bo");
  suffer(call, GetParam());
  call.run_for(15s);
  expect_it_to_wait(call, ask_when_told(call, "ada"), {"bo"});
}

// The log that Ada has does not show that Bo came again. The server's note of its last host does.
TEST_P(AHolder, WhoComesWithAnOldFolderIsAwaited) {
  leave_in_turn(call, {"bo", "ada"});
  call.run_for(1min);
  call.restart("bo");
  say(call, "bo", "carried");
  call.kill("bo", DiskFate::kOld);
  suffer(call, Loss::kLogs);
  for (const char* name : {"ada", "bo"}) call.restart(name);
  expect_it_to_wait(call, ask_when_told(call, "ada"), {"bo"});
}

// Cy's snapshot could bridge what Bo has yet to hand over.
TEST_P(AHolder, WhoDropsOutIsNotBridgedOver) {
  leave_in_turn(call, {"ada"});
  write_many_lines(call, "bo");
  leave_in_turn(call, {"bo"});
  call.join("cy");
  say(call, "cy", "carried");
  leave_in_turn(call, {"cy"});
  suffer(call, Loss::kLogs);
  for (const char* name : {"ada", "cy"}) call.restart(name);
  const Ticket asked = ask_when_told(call, "ada");
  expect_it_to_wait(call, asked, {"bo"});
  call.restart("bo");
  begin_to_hand_over(call, "bo");
  call.partition({"bo"});
  expect_it_to_wait(call, asked, {"bo"});
  call.heal();
  EXPECT_EQ(call.await(asked, 40s), Answer::kAcked);
  EXPECT_EQ(call.chats("ada").size(), kManyLines + 1);
  EXPECT_THAT(gaps_of(call, "ada"), IsEmpty());
}

// Bo's lines are from before the reopener's first meeting, so they go only to the keeper.
TEST_P(AHolder, OfAnEarlierMeetingNeedNotStayUntilTheEnd) {
  leave_in_turn(call, {"ada"});
  call.join("di");
  leave_in_turn(call, {"di"});
  say(call, "bo", "carried");
  leave_in_turn(call, {"bo"});
  call.restart("ada");
  call.join("cy");
  order(call, "ada", kPromote, "cy");
  leave_in_turn(call, {"ada", "cy"});
  suffer(call, Loss::kLogs);
  for (const char* name : {"bo", "cy"}) call.restart(name);
  const Ticket asked = ask_when_told(call, "cy");
  expect_it_to_wait(call, asked, {"ada", "di"});
  leave_in_turn(call, {"bo"});
  EXPECT_EQ(call.await(call.submit("cy", forced_reopening()), 15s), Answer::kAcked);
  leave_in_turn(call, {"cy"});
  call.restart("di");
  say(call, "di", "what did I miss?", 15s);
  EXPECT_THAT(call.chats("di"), Contains("carried"));
}

INSTANTIATE_TEST_SUITE_P(Losses, AHolder, testing::Values(Loss::kLogs, Loss::kLogsAndKey));

TEST(AnUnaskedReopening, WaitsForAHolderWhoStalls) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  ASSERT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kAcked);
  call.run_for(2s);
  call.partition({"ada"});
  write_many_lines(call, "bo");
  suffer(call, Loss::kLogs);
  call.heal();
  // Ada would otherwise catch up as any member does.
  Rule& news = call.lose(control::MessageType::kNews).to("ada");
  begin_to_hand_over(call, "bo");
  call.pause("bo", 10s);
  call.run_for(10s);
  EXPECT_EQ(call.count("ada", TraceKind::kElected), 1);
  news.end();
  say(call, "ada", "are we back?", 40s);
  EXPECT_EQ(call.chats("ada").size(), kManyLines + 1);
}

// The folder from which she hosted last is lost, and only the server's note tells of it.
TEST(AReopenerOnAnOlderDevice, WaitsForTheOneThatHostedLast) {
  Story call(with_a_lone_server());
  call.join("ada");
  call.kill("ada");
  call.run_for(12s);
  call.restart("ada");
  say(call, "ada", "carried");
  call.kill("ada", DiskFate::kOld);
  suffer(call, Loss::kLogs);
  call.restart("ada");
  expect_it_to_wait(call, ask_when_told(call, "ada"), {"ada"});
}

TEST(AMemberWhoseLogHasForked, IsNotLoggedAsJoining) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join_all({"ada", "bo"});
    leave_in_turn(call, {"ada"});
    say(call, "bo", "lost");
    leave_in_turn(call, {"bo"});
    suffer(call, Loss::kLogs);
    call.restart("ada");
    reopen_without(call, "ada", {"bo"});
    call.run_for(40s);
    const size_t events = call.diary("ada").all<Applied>().size();
    call.restart("bo");
    ASSERT_TRUE(call.run_until([&] { return !call.is_up("bo"); }));
    EXPECT_EQ(call.diary("bo").all<JoinRefused>().at(0).cause, Cause::kForked);
    call.run_for(1s);
    EXPECT_EQ(call.diary("ada").all<Applied>().size(), events);
  });
}

// Bo hands his line to Ada's reopening, and goes. It still waits for Cy, and for Di, who moderates.
class ALineThatWasHandedOver : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di"});
    order(call, "ada", kPromote, "di");
  }
  void hand_over(const Names& absent) {
    leave_in_turn(call, {"cy", "di", "ada"});
    say(call, "bo", "carried");
    leave_in_turn(call, {"bo"});
    suffer(call, Loss::kLogs);
    for (const char* name : {"ada", "bo"}) call.restart(name);
    expect_it_to_wait(call, ask_when_told(call, "ada"), absent);
    leave_in_turn(call, {"bo"});
    call.restart("di");
    call.run_for(6s);
  }
  void expect_it_kept_by(const std::string& forcer) {
    EXPECT_EQ(call.await(call.submit(forcer, forced_reopening()), 20s), Answer::kAcked);
    EXPECT_THAT(call.chats(forcer), ElementsAre("carried"));
  }

  Story call{with_a_lone_server()};
};

TEST_F(ALineThatWasHandedOver, IsKeptIfAnotherModeratorForcesTheReopening) {
  order(call, "ada", kPromote, "cy");
  hand_over({"cy", "di"});
  expect_it_kept_by("di");
}

TEST_F(ALineThatWasHandedOver, OutlastsARestartOnceNoModeratorCanBringItsDeletion) {
  hand_over({"cy", "di"});
  call.kill("ada");
  call.restart("ada");
  call.run_for(6s);
  expect_it_kept_by("ada");
}

// A run that hears nobody notes that every 30 s, and one such moment falls within her upload.
TEST(AReopenerWhoIsAlone, FinishesASlowUpload) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    call.join("ada");
    write_many_lines(call, "ada");
    leave_in_turn(call, {"ada"});
    suffer(call, Loss::kLogs);
    call.restart("ada");
    call.run_for(27s);
    call.impair({"ada"}, {.up_kbps = 250});
    EXPECT_EQ(call.await(ask_when_told(call, "ada"), 1min), Answer::kAcked);
  });
}

TEST(AnAskedReopening, WaitsForGuestsWhoLeftBeforeTheInviteWasReplaced) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo", "cy"});
  leave_in_turn(call, {"bo", "cy"});
  order(call, "ada", kReplaceInvite);
  leave_in_turn(call, {"ada"});
  call.set_server_up(0, false, DiskFate::kEmpty);
  *call.keeper_config().memory = {};
  call.set_server_up(0, true);
  call.restart("ada");
  expect_it_to_wait(call, ask_when_told(call, "ada"), {"bo", "cy"});
}

// The server's backup has Ada's last join, and her lost folder had a later line.
TEST(AReopenerOnAnEmptyDevice, WaitsForItsOwnFolder) {
  Story call(with_a_lone_server());
  call.join("ada");
  call.run_for(12s);
  say(call, "ada", "carried");
  call.kill("ada", DiskFate::kEmpty);
  suffer(call, Loss::kRestored);
  call.restart("ada");
  expect_it_to_wait(call, ask_when_told(call, "ada"), {"ada"});
  EXPECT_EQ(call.await(call.submit("ada", forced_reopening()), 15s), Answer::kAcked);
}

// Bo's folder still says that he moderates.
void demote_bo_behind_his_back(Story& call) {
  call.join_all({"ada", "bo"});
  order(call, "ada", kPromote, "bo");
  call.run_for(1s);
  call.kill("bo");
  order(call, "ada", kDemote, "bo");
}

void expect_bo_to_be_refused(Story& call) {
  ASSERT_TRUE(call.run_until([&] { return is_told_to_reopen(call, "bo"); }, 20s));
  ASSERT_EQ(call.await(call.submit("bo", forced_reopening()), 20s), Answer::kRefused);
  EXPECT_THAT(call.diary("bo").all<Refused>().back().why, testing::HasSubstr("moderator"));
}

TEST(ADemotedModerator, CannotReopenABackupThatHasHisDemotion) {
  Story call(with_a_lone_server());
  demote_bo_behind_his_back(call);
  call.run_for(12s);
  say(call, "ada", "carried");
  leave_in_turn(call, {"ada"});
  suffer(call, Loss::kRestored);
  call.restart("bo");
  expect_bo_to_be_refused(call);
  call.restart("ada");
  EXPECT_EQ(call.await(ask_when_told(call, "ada"), 20s), Answer::kAcked);
}

TEST(ADemotedModerator, CannotReopenBesideAMemberWhoHoldsHisDemotion) {
  Story call(with_a_lone_server());
  demote_bo_behind_his_back(call);
  leave_in_turn(call, {"ada"});
  suffer(call, Loss::kLogs);
  for (const char* name : {"ada", "bo"}) call.restart(name);
  expect_bo_to_be_refused(call);
}

TEST(ADemotedModerator, ReopensIfHeWasPromotedAgainAfterTheBackup) {
  Story call(with_a_lone_server());
  demote_bo_behind_his_back(call);
  call.run_for(12s);
  order(call, "ada", kPromote, "bo");
  leave_in_turn(call, {"ada"});
  suffer(call, Loss::kRestored);
  for (const char* name : {"ada", "bo"}) call.restart(name);
  EXPECT_EQ(call.await(ask_when_told(call, "bo"), 20s), Answer::kAcked);
}

// The loss, and whether he is still there when Ada comes.
class ADemotedModeratorWhoIsFirst : public testing::TestWithParam<std::tuple<Loss, bool>> {};

TEST_P(ADemotedModeratorWhoIsFirst, DoesNotKeepTheCall) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const auto [loss, he_stays] = GetParam();
    demote_bo_behind_his_back(call);
    say(call, "ada", "carried");
    leave_in_turn(call, {"ada"});
    suffer(call, loss);
    call.restart("bo");
    reopen_without(call, "bo", {"ada"});
    if (!he_stays) leave_in_turn(call, {"bo"});
    call.restart("ada");
    call.run_for(15s);
    ASSERT_TRUE(call.is_up("ada") && is_told_to_reopen(call, "ada"));
    ASSERT_EQ(call.await(call.submit("ada", forced_reopening()), 20s), Answer::kAcked);
    say(call, "ada", "ours again");
    EXPECT_THAT(call.chats("ada"), ElementsAre("carried", "ours again"));
  });
}

INSTANTIATE_TEST_SUITE_P(Losses, ADemotedModeratorWhoIsFirst,
                         testing::Combine(testing::Values(Loss::kLogs, Loss::kLogsAndKey),
                                          testing::Bool()));

enum class Reopener : uint8_t { kComesWithTheChair, kAsksFirst, kHasAnEmptyFolder, kHoldsAKick };
class ALineThatWasDeletedAfterTheBackup : public testing::TestWithParam<Reopener> {};

TEST_P(ALineThatWasDeletedAfterTheBackup, IsNotShownToTheReopener) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  order(call, "ada", kPromote, "bo");
  if (GetParam() == Reopener::kHoldsAKick) {
    call.join("pest");
    order(call, "ada", kKick, "pest");
  }
  const bool is_empty = GetParam() == Reopener::kHasAnEmptyFolder;
  is_empty ? call.kill("bo", DiskFate::kEmpty) : leave_in_turn(call, {"bo"});
  say(call, "ada", "a remark about Bo");
  call.run_for(12s);
  order(call, "ada", kDeleteChat);
  say(call, "ada", "carried");
  leave_in_turn(call, {"ada"});
  suffer(call, Loss::kRestored);
  call.restart("bo");
  if (GetParam() == Reopener::kComesWithTheChair) call.restart("ada");
  const Ticket asked = ask_when_told(call, "bo");
  call.run_for(10s);
  if (!call.is_up("ada")) call.restart("ada");
  call.run_for(10s);
  if (is_empty) call.submit("bo", forced_reopening());
  EXPECT_EQ(call.await(asked, 20s), Answer::kAcked);
  say(call, "bo", "hello");
  EXPECT_THAT(call.chats("bo"), ElementsAre("carried", "hello"));
}

INSTANTIATE_TEST_SUITE_P(Reopeners, ALineThatWasDeletedAfterTheBackup,
                         testing::Values(Reopener::kComesWithTheChair, Reopener::kAsksFirst,
                                         Reopener::kHasAnEmptyFolder, Reopener::kHoldsAKick));

TEST(AReopenedCall, TakesAModeratorsInviteFromLongAgo) {
  Story call(with_a_lone_server());
  call.join_all({"ada", "bo"});
  order(call, "ada", kPromote, "bo");
  leave_in_turn(call, {"bo"});
  for (size_t week = 0; week < control::kMostRetiredSecrets; ++week)
    order(call, "ada", kReplaceInvite);
  suffer(call, Loss::kLogs);
  reopen_without(call, "ada", {"bo"});
  leave_in_turn(call, {"ada"});
  call.restart("bo");
  say(call, "bo", "hello", 20s);
}

// Each reopener knows nothing of the histories before, and neither does the server.
TEST(ReopeningsFromOneOldLog, EachBeginAboveTheIndexesOfTheLast) {
  play_unchecked(with_a_lone_server(), [](Story& call) {
    const Names chairs{"bo", "cy", "di", "ed", "flo", "gus"};
    call.join("ada");
    call.join_all(chairs);
    for (const std::string& name : chairs) order(call, "ada", kPromote, name);
    leave_in_turn(call, chairs);
    leave_in_turn(call, {"ada"});
    uint64_t last_used = 0;
    for (const std::string& name : chairs) {
      suffer(call, Loss::kLogs);
      call.restart(name);
      ASSERT_TRUE(call.run_until([&] { return is_told_to_reopen(call, name); }, 20s));
      ASSERT_EQ(call.await(call.submit(name, forced_reopening()), 20s), Answer::kAcked);
      say(call, name, "hello");
      EXPECT_GT(call.diary(name).all<Forgotten>().back().last, last_used + 1'000'000) << name;
      last_used = call.diary(name).all<Applied>().back().index;
      call.kill(name);
    }
  });
}

}  // namespace
}  // namespace lanternhall::story
