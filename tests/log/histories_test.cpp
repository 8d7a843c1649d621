#include <gmock/gmock.h>

#include "log/call.h"

// What becomes of disks that cannot prove that they are the newest.
namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

bool says(Call& call, Node& node, const std::string& text, Duration within = 10s) {
  const RequestId id = node.chat(text);
  return call.run_until([&] { return node.acked(id); }, within);
}

// The parameter is how many were in the call when the founder's disk was copied. The founder then
// went on with `keeper`, who has a line that the copy lacks.
class OldDisk : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    call.gather(GetParam());
    copy = call[0].disk;
    if (GetParam() == 2) call[1].kill();
    call.run_for(2s);
    keeper = &call.add();
    call.run_for(3s);
    ASSERT_TRUE(says(call, *keeper, "first history"));
    call.run_for(1s);
    call.may_fork = true;
  }

  void restore() {
    call[0].kill();
    call[0].disk = copy;
    call[0].start();
    if (GetParam() == 2) call[1].start();
  }

  void fork() {
    call.isolate(*keeper);
    keeper->listed = false;
    restore();
    ASSERT_TRUE(says(call, call[0], "second history"));
    EXPECT_GT(call[0].told.history, keeper->told.history);
  }

  Call call;
  StoredState copy;
  Node* keeper = nullptr;
};

TEST_P(OldDisk, WaitsWhileTheRendezvousIsOutOfReach) {
  keeper->kill();
  call.rendezvous_is_up = false;
  restore();
  EXPECT_FALSE(says(call, call[0], "too soon", 1min));
  EXPECT_THAT(call[0].log().why_no_host(), HasSubstr("does not answer"));

  call.rendezvous_is_up = true;
  EXPECT_FALSE(says(call, call[0], "before the anchors have called again", 3s));
  EXPECT_TRUE(says(call, call[0], "now"));
}

TEST_P(OldDisk, WaitsWhileTheRendezvousListsSomeoneWhoIsNotHeard) {
  call.isolate(*keeper);
  restore();

  EXPECT_FALSE(says(call, call[0], "too soon", 1min));
  EXPECT_THAT(call[0].log().why_no_host(), HasSubstr("lists a member"));
}

TEST_P(OldDisk, AMemberThatReturnsKeepsItsLogIsToldAndCanJoin) {
  fork();
  call.run_for(3s);
  const StoredState first = keeper->disk;
  const size_t hosts = call.forks[*call[0].told.history].hosts();
  call.heal();
  call.run_for(8s);

  EXPECT_THAT(keeper->told.join_refusal, HasSubstr("forked"));
  ASSERT_THAT(keeper->set_aside, SizeIs(1));
  EXPECT_EQ(keeper->set_aside[0].records, first.records);
  keeper->start();
  EXPECT_TRUE(says(call, *keeper, "back"));
  EXPECT_THAT(keeper->chats(), ElementsAre("second history", "back"));
  EXPECT_EQ(call.forks[*call[0].told.history].hosts(), hosts);
}

TEST_P(OldDisk, OneMemberOfTheFirstHistoryStopsNobodyElse) {
  fork();
  for (int count = 0; count < 4; ++count) call.add();
  call.run_for(3s);
  const Node& door = *call.nodes().back();
  call.lose([&](const Datagram& sent) {
    return (&sent.from == keeper && &sent.to != &door) ||
           (&sent.to == keeper && &sent.from != &door);
  });
  call.run_for(30s);

  for (const auto& node : call.nodes()) EXPECT_EQ(node->running(), node.get() != keeper);
  EXPECT_TRUE(says(call, call[0], "still here"));
}

TEST_P(OldDisk, AKickInTheFirstHistoryHoldsInTheSecond) {
  Node& pest = call.add();
  call.run_for(2s);
  const RequestId kick = call[0].request(RequestKind::kKick, pest.name());
  ASSERT_TRUE(call.run_until([&] { return call[0].acked(kick); }, 5s));
  call.run_for(3s);
  keeper->kill();
  pest.kill();
  fork();
  pest.disk = {};
  pest.start();
  ASSERT_TRUE(says(call, pest, "in again"));
  call.heal();
  keeper->invite_code = keeper->told.invites.back().code;
  keeper->start();
  call.run_for(8s);

  EXPECT_FALSE(pest.running() && call[0].log().roster().find(pest.id()));
  EXPECT_THAT(call[0].told.banned, testing::Contains(pest.id()));
  keeper->start();
  EXPECT_TRUE(says(call, *keeper, "back"));
  Node& disguised = call.add();
  call.run_for(3s);
  EXPECT_EQ(call[0].log().roster().find(disguised.id()), nullptr);
}

TEST_P(OldDisk, IncarnationsRiseAlthoughPositionsRepeat) {
  call[0].start();
  ASSERT_TRUE(says(call, call[0], "once more"));
  uint64_t used = std::max(call[0].log().incarnation(), keeper->log().incarnation());
  for (int time = 0; time < 2; ++time) {
    keeper->kill();
    if (GetParam() == 2) {
      call[1].kill();
      call[1].disk = {};
    }
    restore();
    ASSERT_TRUE(says(call, call[0], "history " + std::to_string(time), 15s));
    EXPECT_GT(call[0].log().incarnation(), used);
    used = call[0].log().incarnation();
  }
}

INSTANTIATE_TEST_SUITE_P(Members, OldDisk, testing::Values(1, 2));

TEST(Histories, AMemberThatMissedSeveralFollowsThemIfNothingWasLost) {
  Call call;
  call.gather(2);
  call[1].kill();
  call.run_for(2s);
  for (int restart = 0; restart < 3; ++restart) {
    call[0].start();
    call.run_for(6s);
  }
  call[1].start();

  EXPECT_TRUE(says(call, call[1], "back"));
  EXPECT_GT(call[1].told.history, 0U);
  EXPECT_EQ(call[1].told.history, call[0].told.history);
}

TEST(Histories, AnIntactDiskThatIsMerelyBehindIsNotBlamed) {
  Call call;
  call.gather(2);
  call.isolate(call[1]);
  call[0].chat("on the host's disk alone");
  call.run_for(100ms);
  call.rendezvous_is_up = false;
  for (const auto& node : call.nodes()) node->start();
  call.heal();
  call.run_for(6s);

  for (const auto& node : call.nodes()) EXPECT_FALSE(node->names_lost_disk());
}

TEST(Histories, ASoleVoterSaysThatAMemberHoldsWhatItsDiskLacks) {
  Call call;
  call.gather(1);
  const StoredState copy = call[0].disk;
  call.gather(2);
  call[1].input([](ControlLog& log) { log.leave(); });
  call.run_for(3s);
  call[0].kill();
  call[0].disk = copy;
  for (const auto& node : call.nodes()) node->start();

  EXPECT_FALSE(says(call, call[0], "too late", 1min));
  EXPECT_TRUE(call[0].names_lost_disk());
}

TEST(Histories, GoOnWhereAnyMemoryOrAThirdDiskVouches) {
  Call three;
  three.gather(3);
  for (const auto& node : three.nodes()) node->start();
  Call two;
  two.gather(2);
  two[1].start();

  for (Call* call : {&three, &two}) {
    ASSERT_TRUE(says(*call, (*call)[1], "again"));
    EXPECT_EQ((*call)[1].told.history, 0U);
  }
}

TEST(Histories, ARestartedCompanionStillSeesThatItsHostsDiskIsOld) {
  Call call;
  call.gather(2);
  const StoredState copy = call[0].disk;
  ASSERT_TRUE(says(call, call[0], "after the copy"));
  call.run_for(300ms);
  for (const auto& node : call.nodes()) node->kill();
  call[0].disk = copy;
  for (const auto& node : call.nodes()) node->start();

  EXPECT_FALSE(says(call, call[1], "too late", 1min));
  for (const auto& node : call.nodes()) EXPECT_TRUE(node->names_lost_disk());
}

TEST(Histories, AnOldDiskThatCatchesUpFromItsCompanionIsStillOld) {
  Call call;
  call.gather(2);
  const StoredState copy = call[1].disk;
  call[0].hand_over_to(call[1]);
  call.run_for(2s);
  ASSERT_EQ(call.host(), &call[1]);
  ASSERT_TRUE(says(call, call[0], "after the copy"));
  call[0].pause_for(5s);
  call[1].kill();
  call[1].disk = copy;
  call[1].parent = &call[0];
  call[1].start();

  EXPECT_FALSE(says(call, call[0], "too late", 1min));
  EXPECT_EQ(call[1].stored().end(), call[0].stored().end());
  for (const auto& node : call.nodes()) EXPECT_TRUE(node->names_lost_disk());
}

TEST(Histories, AFolderFromAnEarlierHistoryIsSeenToBeOldAndTheTrueOneGoesOn) {
  Call call;
  call.gather(2);
  const StoredState copy = call[0].disk;
  call[0].start();
  ASSERT_TRUE(says(call, call[1], "second history"));
  ASSERT_EQ(call.host(), &call[0]);
  call[1].pause_for(5s);
  call[0].kill();
  const StoredState intact = std::exchange(call[0].disk, copy);
  call[0].start();
  EXPECT_FALSE(says(call, call[1], "waits", 1min));
  for (const auto& node : call.nodes()) EXPECT_TRUE(node->names_lost_disk());

  call[0].kill();
  call[0].disk = intact;
  call[0].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

// The host of two comes back with a disk that is empty, or else visibly old.
class ForgetfulHost : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    call.gather(2);
    if (!GetParam()) copy = host().disk;
    ASSERT_TRUE(says(call, companion(), "after the copy"));
    call.run_for(1s);
  }

  Node& host() { return call[0]; }
  Node& companion() { return call[1]; }
  void come_back_after(Duration away) {
    host().kill();
    call.run_for(away);
    host().disk = copy;
    host().start();
  }

  Call call;
  StoredState copy;
};

TEST_P(ForgetfulHost, ACompanionThatKeptWatchGoesOnFromItsOwnLog) {
  come_back_after(10min);

  EXPECT_TRUE(says(call, host(), "back", 6s));
  EXPECT_GT(host().told.history, 0U);
  EXPECT_THAT(host().chats(), ElementsAre("after the copy", "back"));
}

TEST_P(ForgetfulHost, AlsoIfTheHostHasCaughtUpFromIt) {
  host().parent = &companion();
  come_back_after(0s);

  EXPECT_TRUE(says(call, host(), "back", 6s));
  EXPECT_THAT(host().chats(), ElementsAre("after the copy", "back"));
}

TEST_P(ForgetfulHost, ItWaitsForANewcomerThatItSaw) {
  call.isolate(companion());
  call.run_for(2s);
  Node& newcomer = call.add();
  ASSERT_TRUE(says(call, newcomer, "on two disks"));
  newcomer.kill();
  come_back_after(0s);
  call.heal();
  EXPECT_FALSE(says(call, companion(), "waits", 5min));
  EXPECT_TRUE(companion().names_lost_disk());
}

TEST_P(ForgetfulHost, ItCannotVouchForATimeWithoutTheRendezvous) {
  call.rendezvous_is_up = false;
  come_back_after(10s);
  call.rendezvous_is_up = true;

  EXPECT_FALSE(says(call, companion(), "waits", 5min));
  EXPECT_TRUE(companion().names_lost_disk());
}

INSTANTIATE_TEST_SUITE_P(Empty, ForgetfulHost, testing::Bool());

TEST(Histories, MembersWithoutASeatKeepWhatTheyAppliedJustBeforeAPowerCut) {
  Call call;
  call.gather(8);
  Node& member = call.non_voter();
  call[0].chat("last words");
  ASSERT_TRUE(call.run_until([&] { return !member.chats().empty(); }, 1s));
  for (const auto& node : call.nodes()) node->kill();
  member.start();
  call.add();

  ASSERT_TRUE(says(call, member, "again", 15s));
  EXPECT_THAT(member.chats(), ElementsAre("last words", "again"));
}

TEST(Histories, ADiskThatHangsHoldsNoEventBackForLong) {
  Call call;
  call.gather(8);
  Node& member = call.non_voter();
  member.disk_hangs = true;
  call[0].chat("hello");

  EXPECT_TRUE(call.run_until([&] { return !member.chats().empty(); }, 300ms));
}

TEST(Histories, ALogThatFitsTwoWithoutAHostSettlesInOne) {
  Call call;
  call.gather(1);
  const StoredState copy = call[0].disk;
  call.gather(2);
  call[1].kill();
  call[0].kill();
  call[0].disk = copy;
  call.may_fork = true;
  call[0].start();
  ASSERT_TRUE(says(call, call[0], "second history"));
  call.rendezvous_is_up = false;
  for (const auto& node : call.nodes()) node->start();
  for (int count = 0; count < 2; ++count) call.add();
  const size_t before = call.datagrams;

  EXPECT_FALSE(call.run_until([&] { return call.datagrams > before + 5'000; }, 10s));
  call.rendezvous_is_up = true;
  EXPECT_TRUE(says(call, call[3], "at last"));
}

TEST(Histories, ASplitForksNothingEvenIfTheRendezvousSeesOnlyTheSmallerPart) {
  Call call;
  call.gather(5);
  const auto is_few = [&](const Node& node) { return &node == &call[3] || &node == &call[4]; };
  for (const auto& node : call.nodes()) node->listed = is_few(*node);
  call.lose([&](const Datagram& sent) { return is_few(sent.from) != is_few(sent.to); });
  call[4].start();

  EXPECT_FALSE(says(call, call[3], "apart", 2h));
  call.heal();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Histories, AMemberThatWasLeftRunningHoldsUpNoLaterMeeting) {
  Call call;
  call.gather(5);
  for (size_t gone = 0; gone < 4; ++gone) call[gone].kill();
  call.run_for(2h);
  call[3].start();

  EXPECT_TRUE(says(call, call[4], "next meeting", 15s));
}

TEST(Histories, NorDoTwoThatSleptThroughTheEndOfTheLastOne) {
  Call call;
  call.gather(5);
  for (size_t gone = 0; gone < 3; ++gone) call[gone].kill();
  for (const size_t asleep : {3, 4}) call[asleep].pause_for(2h);
  call.run_for(2h);

  EXPECT_TRUE(says(call, call[4], "next meeting", 15s));
}

TEST(Histories, AloneAfterACrashAMemberWaitsForCompany) {
  Call call;
  call.gather(5);
  for (const auto& node : call.nodes()) node->kill();
  call[3].start();
  EXPECT_FALSE(says(call, call[3], "alone", 1min));

  call.add();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Histories, AFolderThatMissedMoreThanALineageRemembersCanJoin) {
  Call call;
  call.may_fork = true;
  call.gather(2);
  call[1].input([](ControlLog& log) { log.leave(); });
  call.run_for(3s);
  for (int restart = 0; restart < 45; ++restart) {
    call[0].start();
    call.run_for(5s);
  }
  call[1].start();

  EXPECT_TRUE(says(call, call[1], "back"));
  EXPECT_THAT(call[1].set_aside, SizeIs(1));
}

// The parameter is the size of the other history, which went on apart from a call of three.
class TwoLiveCalls : public testing::TestWithParam<size_t> {};

TEST_P(TwoLiveCalls, TheSmallerGivesWay) {
  Call call;
  call.gather(1);
  const StoredState copy = call[0].disk;
  call.gather(4);
  call.may_fork = true;
  call[0].kill();
  call.run_for(5s);
  ASSERT_TRUE(says(call, call[1], "first history"));
  const auto in_first = [](const Node& node) {
    return node.id() >= MemberId{2} && node.id() <= MemberId{4};
  };
  for (const auto& node : call.nodes()) node->listed = false;
  call.lose([&](const Datagram& sent) { return in_first(sent.from) != in_first(sent.to); });
  call[0].disk = copy;
  call[0].start();
  for (size_t count = 1; count < GetParam(); ++count) call.add();
  ASSERT_TRUE(says(call, call[0], "second history"));
  call.run_for(3s);
  call.heal();
  call.run_for(30s);

  for (const auto& node : call.nodes()) {
    const bool stays = in_first(*node) == (GetParam() < 3);
    EXPECT_EQ(node->running(), stays) << call.describe();
    EXPECT_THAT(node->set_aside, SizeIs(stays ? 0 : 1));
  }
}

INSTANTIATE_TEST_SUITE_P(Members, TwoLiveCalls, testing::Values(1, 2, 5));

// Two parts of a call, of two members and of three, each begin a history from the same log.
TEST(Siblings, TheLargerGoesOnWithTheKicksOfBothAndNoFolderIsOverwritten) {
  Call call;
  call.gather(7);
  call.may_fork = true;
  Node& pest = call[6];
  for (const auto& node : call.nodes()) {
    node->kill();
    node->listed = false;
  }
  const auto in_pair = [&](const Node& node) { return &node == &call[0] || &node == &call[5]; };
  call.lose([&](const Datagram& sent) { return in_pair(sent.from) != in_pair(sent.to); });
  for (const size_t back : {0, 5, 1, 2, 4}) call[back].start();
  ASSERT_TRUE(says(call, call[1], "among three", 15s));
  ASSERT_TRUE(says(call, call[0], "among two", 15s));
  const RequestId kick = call[0].request(RequestKind::kKick, pest.name());
  ASSERT_TRUE(call.run_until([&] { return call[0].acked(kick); }, 5s));
  const std::optional<control::HistoryId> larger = call[1].told.history;
  ASSERT_GT(larger, 0U);
  ASSERT_GT(call[0].told.history, 0U);
  ASSERT_NE(call[0].told.history, larger);
  call.run_for(3s);
  const StoredState smaller = call[0].disk;
  call.heal();
  call.run_for(30s);

  EXPECT_THAT(call[1].told.banned, testing::Contains(pest.id()));
  for (const size_t loser : {0, 5}) {
    EXPECT_THAT(call[loser].told.join_refusal, HasSubstr("forked"));
    ASSERT_THAT(call[loser].set_aside, SizeIs(1));
    EXPECT_GE(call[loser].set_aside[0].records.size(), smaller.records.size());
    call[loser].start();
    EXPECT_TRUE(says(call, call[loser], call[loser].name() + " is back"));
    EXPECT_EQ(call[loser].told.history, larger);
  }
  EXPECT_TRUE(call.run_until([&] { return call[0].chats().size() >= 3; }, 100ms));
  EXPECT_THAT(call[0].chats(), ElementsAre("among three", "m0 is back", "m5 is back"));
}

}  // namespace
}  // namespace lanternhall::log_test
