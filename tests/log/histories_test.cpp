#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "log/call.h"

// How a call goes on from its members' disks, and when it waits.
namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

bool says(Call& call, Node& node, const std::string& text, Duration within = 10s) {
  const RequestId id = node.chat(text);
  return call.run_until([&] { return node.acked(id); }, within);
}

void leave(Call& call, Node& node) {
  node.input([](ControlLog& log) { log.leave(); });
  call.run_for(3s);
}

auto waits_for(const std::string& names) {
  return testing::AllOf(HasSubstr("waits for " + names + ", or whoever stayed"),
                        HasSubstr("`start`"));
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
  }

  // The whole machine, so that nothing on it tells that the folder is old.
  void restore() {
    call.may_fork = true;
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

TEST(LastLeaver, NamesAListedMemberWhomItCannotReach) {
  Call call;
  call.gather(2);
  leave(call, call[1]);
  leave(call, call[0]);
  call.isolate(call[1]);
  call[1].start();
  call[0].start();
  call.run_for(10s);

  EXPECT_THAT(call[0].log().why_no_host(), HasSubstr("newer events: " + call[1].name()));
}

TEST_P(OldDisk, AFolderAloneIsSeenToBeOldAndTheTrueOneGoesOn) {
  keeper->kill();
  call[0].kill();
  const StoredState intact = call[0].disk;
  call[0].restore_folder(copy);
  call[0].start();
  if (GetParam() == 2) call[1].start();
  EXPECT_FALSE(says(call, call[0], "on the copy", 5min));
  EXPECT_TRUE(call[0].names_lost_disk());

  call[0].restore_folder(intact);
  call[0].start();
  keeper->start();
  EXPECT_TRUE(says(call, *keeper, "back"));
  EXPECT_THAT(keeper->chats(), ElementsAre("first history", "back"));
}

TEST_P(OldDisk, TheBranchThatKeptLessStopsAndNoFolderChanges) {
  fork();
  for (int count = 0; count < 4; ++count) call.add();
  call.run_for(3s);
  const StoredState first = keeper->disk;
  const StoredState second = call[0].disk;
  call.heal();
  call.run_for(30s);

  for (const auto& node : call.nodes()) {
    EXPECT_EQ(node->running(), node.get() == keeper) << node->name();
    if (node.get() != keeper) {
      EXPECT_THAT(node->told.join_refusal, HasSubstr("forked"));
    }
  }
  EXPECT_EQ(keeper->disk.records, first.records);
  EXPECT_THAT(call[0].disk.records, testing::IsSupersetOf(second.records));
}

TEST(ForkedCall, IsNotStoppedByTheBranchOfAMemberThatItHasKicked) {
  Call call;
  call.gather(2);
  leave(call, call[1]);
  const StoredState copy = call[0].disk;
  call[1].start();
  ASSERT_TRUE(says(call, call[1], "first history"));
  call.run_for(1s);
  call.isolate(call[1]);
  call[1].listed = false;
  call.may_fork = true;
  call[0].kill();
  call[0].disk = copy;
  call[0].start();
  const RequestId kick = call[0].request(RequestKind::kKick, call[1].name());
  ASSERT_TRUE(call.run_until([&] { return call[0].acked(kick); }, 20s));
  // Until a restarted host has applied its log again, its links ban nobody.
  call[0].start();
  size_t ancestries = 0;
  call.heal();
  call.lose([&](const Datagram& sent) {
    if (&sent.from == &call[1] && sent.as<control::Ancestry>()) ++ancestries;
    return false;
  });
  call.run_for(30s);

  EXPECT_GT(ancestries, 0U);
  EXPECT_TRUE(says(call, call[0], "goes on"));
}

TEST_P(OldDisk, AlsoWhenEachBranchHasHadMoreHistoriesThanADatagramHolds) {
  const auto rerun = [this](size_t times) {
    for (; times > 0; --times) {
      call[0].start();
      call.run_for(6s);
    }
  };
  leave(call, *keeper);
  rerun(control::Excerpt::kMost + 10);
  call[0].kill();
  keeper->start();
  call[0].start();
  ASSERT_TRUE(says(call, *keeper, "still the first branch"));
  fork();
  if (GetParam() == 2) leave(call, call[1]);
  rerun(control::Excerpt::kMost + 10);
  call.heal();
  call.run_for(10s);

  EXPECT_TRUE(keeper->running());
  EXPECT_THAT(call[0].told.join_refusal, HasSubstr("forked"));
}

TEST_P(OldDisk, IncarnationsRiseAlthoughPositionsRepeat) {
  call[0].start();
  ASSERT_TRUE(says(call, call[0], "once more"));
  uint64_t used = std::max(call[0].log().view().incarnation, keeper->log().view().incarnation);
  for (int time = 0; time < 2; ++time) {
    keeper->kill();
    if (GetParam() == 2) {
      call[1].kill();
      call[1].disk = {};
    }
    restore();
    ASSERT_TRUE(says(call, call[0], "history " + std::to_string(time), 15s));
    EXPECT_GT(call[0].log().view().incarnation, used);
    used = call[0].log().view().incarnation;
  }
}

INSTANTIATE_TEST_SUITE_P(Members, OldDisk, testing::Values(1, 2));

// Nothing that a restored machine holds or can reach differs from what it would after a mere crash.
TEST(KnownIssue, ARestoredMachineOfTheOnlyVoterUsesNoIndexAgain) {
  Call call;
  call.may_fork = true;
  call.gather(1);
  const StoredState machine = call[0].disk;
  ASSERT_TRUE(says(call, call[0], "after the copy"));
  call[0].kill();
  call[0].disk = machine;
  call[0].start();

  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(says(call, call[0], "at the same index", 1min)), "");
}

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
  leave(call, call[1]);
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
    intact = std::exchange(host().disk, copy);
    host().start();
  }
  void expect_a_wait_for_the_hosts_folder() {
    EXPECT_FALSE(says(call, companion(), "waits", 5min));
    EXPECT_THAT(companion().log().why_no_host(), HasSubstr("its last host, m0"));
    host().kill();
    host().disk = intact;
    for (const auto& node : call.nodes()) {
      if (!node->running()) node->start();
    }
    EXPECT_TRUE(call.converges(15s)) << call.describe();
    EXPECT_THAT(host().chats(), testing::IsSupersetOf({"after the copy", "waits"}));
  }

  Call call;
  StoredState copy;
  StoredState intact;
};

TEST_P(ForgetfulHost, ACompanionThatStayedUpWaitsForTheRightFolder) {
  come_back_after(10min);
  expect_a_wait_for_the_hosts_folder();
}

TEST_P(ForgetfulHost, AlsoIfTheHostHasCaughtUpFromIt) {
  host().parent = &companion();
  come_back_after(0s);
  expect_a_wait_for_the_hosts_folder();
}

TEST_P(ForgetfulHost, TheLineOfAVisitorWhomTheCompanionNeverSawIsKept) {
  call.isolate(companion());
  call.run_for(2s);
  Node& visitor = call.add();
  visitor.listed = false;
  ASSERT_TRUE(says(call, visitor, "on two disks"));
  leave(call, visitor);
  come_back_after(0s);
  call.heal();

  expect_a_wait_for_the_hosts_folder();
  EXPECT_THAT(companion().chats(), testing::Contains("on two disks"));
}

INSTANTIATE_TEST_SUITE_P(Empty, ForgetfulHost, testing::Bool());

TEST(Histories, MembersWithoutASeatKeepWhatTheyAppliedJustBeforeAPowerCut) {
  Call call;
  call.gather(8);
  Node& member = call.non_voter();
  call[0].chat("last words");
  ASSERT_TRUE(call.run_until([&] { return !member.chats().empty(); }, 1s));
  for (const auto& node : call.nodes()) node->kill();
  const control::LogStore kept = member.stored();
  EXPECT_EQ(kept.entry_at(kept.last()).text, "last words");
  member.start();
  call.add();
  EXPECT_FALSE(says(call, member, "too soon", 1min));

  for (const auto& node : call.nodes()) {
    if (!node->running()) node->start();
  }
  ASSERT_TRUE(says(call, member, "again", 15s));
  EXPECT_THAT(member.chats(), ElementsAre("last words", "too soon", "again"));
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
  const StoredState intact = std::exchange(call[0].disk, copy);
  call.may_fork = true;
  call[0].start();
  ASSERT_TRUE(says(call, call[0], "second history"));
  call.rendezvous_is_up = false;
  for (const auto& node : call.nodes()) node->start();
  for (int count = 0; count < 2; ++count) call.add();
  const size_t before = call.datagrams;

  EXPECT_FALSE(call.run_until([&] { return call.datagrams > before + 5'000; }, 10s));
  call.rendezvous_is_up = true;
  call[0].kill();
  call[0].disk = intact;
  call[0].start();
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

TEST(Histories, AMemberThatWasLeftRunningWaitsForTheVotersHoweverLong) {
  Call call;
  call.gather(5);
  for (size_t gone = 0; gone < 4; ++gone) call[gone].kill();
  call.run_for(2h);
  call[3].start();
  EXPECT_FALSE(says(call, call[4], "next meeting", 1min));
  EXPECT_THAT(call[4].log().why_no_host(), waits_for("m0, m1 and m2"));

  for (const size_t back : {0, 1}) call[back].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Histories, SoDoTwoThatSleptThroughTheEndOfTheLastMeeting) {
  Call call;
  call.gather(5);
  for (size_t gone = 0; gone < 3; ++gone) call[gone].kill();
  for (const size_t asleep : {3, 4}) call[asleep].pause_for(2h);
  call.run_for(2h);
  EXPECT_FALSE(says(call, call[4], "next meeting", 1min));

  for (const size_t back : {0, 1}) call[back].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Histories, ANewcomerIsNoVoterAndLearnsWhomTheCallWaitsFor) {
  Call call;
  call.gather(3);
  for (const auto& node : call.nodes()) node->kill();
  call[2].start();
  const Node& newcomer = call.add();
  EXPECT_FALSE(says(call, call[2], "in company", 1min));
  EXPECT_THAT(newcomer.log().why_no_host(), waits_for("m0 and m1"));

  for (const size_t back : {0, 1}) call[back].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Histories, AnEarlyLeaverNamesTheVotersOfTheNewestLogThatItHearsOf) {
  Call call;
  call.gather(5);
  for (const size_t gone : {4, 3, 2, 1, 0}) leave(call, call[gone]);
  for (const size_t back : {4, 1}) call[back].start();
  call.run_for(5s);

  EXPECT_THAT(call[4].log().why_no_host(), waits_for("m0"));
}

TEST(Histories, AFolderThatMissedMoreThanADatagramHoldsGetsEveryEventAndCanPassThemOn) {
  Call call;
  call.gather(3);
  for (const size_t gone : {1, 2}) leave(call, call[gone]);
  for (size_t restart = 0; restart < 3 * control::Excerpt::kMost; ++restart) {
    call[0].start();
    ASSERT_TRUE(says(call, call[0], std::to_string(restart)));
  }
  call[1].start();
  ASSERT_TRUE(says(call, call[1], "back"));
  EXPECT_EQ(call[1].chats().size(), 3 * control::Excerpt::kMost + 1);

  leave(call, call[0]);
  call[2].start();
  ASSERT_TRUE(says(call, call[2], "back too"));
  EXPECT_EQ(call[2].chats().size(), 3 * control::Excerpt::kMost + 2);
}

TEST(Histories, TwoEmptyDisksCountAsOne) {
  Call call;
  call.gather(3);
  const StoredState old = call[2].disk;
  call.isolate(call[2]);
  call[0].chat("on two disks");
  call.run_for(200ms);
  for (const auto& node : call.nodes()) node->kill();
  call.heal();
  const StoredState intact = std::exchange(call[1].disk, {});
  call[0].disk = {};
  call[2].disk = old;
  for (const auto& node : call.nodes()) node->start();
  EXPECT_FALSE(says(call, call[2], "waits", 1min));
  EXPECT_TRUE(call[2].names_lost_disk());

  call[1].restore_folder(intact);
  call[1].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Histories, AFormerHostThatIsKnownToBeOldStillCountsAsTheOneBadDisk) {
  Call call;
  call.gather(1);
  const StoredState copy = call[0].disk;
  call.gather(3);
  for (const auto& node : call.nodes()) node->kill();
  call[0].restore_folder(copy);
  for (const auto& node : call.nodes()) node->start();

  EXPECT_TRUE(says(call, call[0], "again"));
}

TEST(Histories, AResumedPairAcknowledgesNothingFromOneDisk) {
  Call call;
  call.gather(2);
  call.lose([](const Datagram& sent) { return sent.as<control::Append>().has_value(); });
  for (const auto& node : call.nodes()) node->start();
  EXPECT_FALSE(says(call, call[0], "on one disk", 20s));
  EXPECT_EQ(call[0].stored().council().size(), 2U);

  call.heal();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Histories, AHostOfTwoSendsNothingThatItsDiskLacks) {
  Call call;
  call.gather(2);
  call[0].disk_hangs = true;
  call[0].chat("unwritten");
  call.run_for(500ms);

  EXPECT_EQ(call[1].stored().end(), call[0].stored().end());
}

// Its log could end in the unseating, and be the newest without letting it stand.
TEST(Histories, NorDoesAnyHostToAVoterWhoseUnseatingItHasUndone) {
  Call call;
  call.gather(5);
  Node& host = call[0];
  Node& leaver = call[4];
  bool cut = false;
  call.lose([&](const Datagram& sent) {
    const auto append = sent.as<control::Append>();
    cut |= append && !append->entries.empty();
    return cut && (&sent.to == &call[1] || &sent.to == &call[2]);
  });
  host.disk_hangs = true;
  const control::LogEnd written = host.stored().end();
  leaver.input([](ControlLog& log) { log.leave(); });
  call.run_for(1500ms);

  ASSERT_GE(call[3].stored().last(), written.position + 2);
  EXPECT_EQ(leaver.stored().end(), written);
}

TEST(Histories, ASecondSeatThatWentToAFullDiskIsTakenBack) {
  Call call;
  call.gather(2);
  leave(call, call[1]);
  // Its disk fills once it has caught up, so the seat is the first thing that it cannot store.
  call.lose([&](const Datagram&) {
    call[1].disk_full |= call[0].stored().council().size() == 2;
    return false;
  });
  call[1].start();
  call.run_for(3s);
  ASSERT_TRUE(call[1].disk_full);

  EXPECT_TRUE(says(call, call.add(), "a healthy member"));
}

TEST(Histories, AMemberThatIsCatchingUpOutwaitsARestartOfTheOnlyHolder) {
  Call call;
  call.gather(2);
  leave(call, call[1]);
  for (int line = 0; line < 100; ++line) {
    ASSERT_TRUE(says(call, call[0], std::to_string(line) + std::string(800, '.')));
  }
  call.lose([](const Datagram& sent) { return sent.as<control::News>().has_value(); });
  call[1].start();
  call.run_for(1s);
  call.rendezvous_is_up = false;
  call[0].start();
  call.heal();
  call.run_for(2min);
  ASSERT_TRUE(call[1].running()) << call[1].told.join_refusal;

  call.rendezvous_is_up = true;
  EXPECT_TRUE(says(call, call[1], "back", 15s));
  EXPECT_EQ(call[1].chats().size(), 101U);
}

TEST(Histories, AnEarlyLeaverWaitsForEventsThatTheLastLeaverNeverHad) {
  Call call;
  call.gather(2);
  Node& early = call[1];
  leave(call, early);
  for (int line = 0; line < 100; ++line) {
    ASSERT_TRUE(says(call, call[0], std::to_string(line) + std::string(800, '.')));
  }
  call.lose([](const Datagram& sent) {
    const auto fetch = sent.as<control::Fetch>();
    return fetch && fetch->purpose == control::Fetch::Purpose::kBackfill;
  });
  Node& late = call.add();
  call.run_for(3s);
  leave(call, call[0]);
  leave(call, late);
  ASSERT_GT(late.stored().oldest(), early.stored().last());
  late.start();
  early.start();
  call.run_for(20s);
  EXPECT_THAT(early.chats(), testing::IsEmpty());

  call[0].start();
  EXPECT_TRUE(says(call, early, "back"));
  EXPECT_EQ(early.chats().size(), 101U);
}

TEST(Histories, AKickThatNeverCommittedKeepsNobodyFromItsTargetsHistory) {
  Call call;
  call.gather(4);
  Node& moderator = call[0];
  Node& target = call[3];
  leave(call, target);
  call.isolate(moderator);
  moderator.request(RequestKind::kKick, target.name());
  call.run_for(100ms);
  moderator.kill();
  const control::LogStore kept = moderator.stored();
  ASSERT_EQ(kept.entry_at(kept.last() - 1).kind, control::EntryKind::kKick);
  call.heal();
  target.start();
  call.run_for(40s);
  for (const size_t gone : {1, 2, 3}) leave(call, call[gone]);
  target.start();
  ASSERT_TRUE(says(call, target, "next meeting"));
  moderator.start();

  EXPECT_TRUE(says(call, moderator, "back"));
}

TEST(Histories, AHostThatHasForgottenTheHistoryOfItsCompanionSaysThatItIsOld) {
  Call call;
  call.gather(2);
  const StoredState machine = call[0].disk;
  call.lose([](const Datagram& sent) { return sent.as<control::Append>().has_value(); });
  call[0].start();
  call.run_for(8s);
  ASSERT_GT(call[1].stored().lineage().id(), 0U);
  call[0].kill();
  call[0].disk = machine;
  call[0].start();
  call.heal();

  EXPECT_FALSE(says(call, call[0], "waits", 1min));
  for (const auto& node : call.nodes()) EXPECT_TRUE(node->names_lost_disk());
}

TEST(Histories, ACutOffHostsUncommittedLineIsNoFork) {
  Call call;
  call.gather(3);
  call.isolate(call[0]);
  call[0].listed = false;
  const RequestId line = call[0].chat("written in the cut");
  for (const size_t other : {1, 2}) call[other].start();
  EXPECT_FALSE(says(call, call[1], "without the host", 1min));
  call.heal();

  EXPECT_TRUE(call.converges()) << call.describe();
  EXPECT_TRUE(call[0].running() && call[0].acked(line));
}

TEST(Histories, AHostThatWakesAfterLaterMeetingsCostsNobodyItsLog) {
  Call call;
  call.gather(3);
  call[0].pause_for(2min);
  call[0].listed = false;
  const Time wakes = call.now() + 2min;
  call.run_for(40s);
  for (const size_t gone : {1, 2}) leave(call, call[gone]);
  call[2].start();
  ASSERT_TRUE(says(call, call[2], "second meeting"));
  leave(call, call[2]);
  call.run_for(wakes - 1s - call.now());
  call[2].start();

  EXPECT_TRUE(says(call, call[2], "third meeting", 15s));
  EXPECT_TRUE(says(call, call[0], "awake"));
  EXPECT_THAT(call[0].chats(), ElementsAre("second meeting", "third meeting", "awake"));
}

TEST(Histories, AHostsCompanionSaysThatItWaitsForTheRendezvousToo) {
  Call call;
  call.gather(2);
  call.rendezvous_is_up = false;
  call[0].start();
  call.run_for(6s);

  EXPECT_THAT(call[1].log().why_no_host(), HasSubstr("m0, to make sure at the rendezvous"));
}

TEST(Histories, ALoneHostWaitsWhileAnotherVersionMayBeGoingOn) {
  Call call;
  call.gather(2);
  for (const size_t gone : {1, 0}) leave(call, call[gone]);
  call.lists_another_version = true;
  for (const auto& node : call.nodes()) node->start();
  EXPECT_FALSE(says(call, call[0], "beside them", 1min));
  for (const auto& node : call.nodes()) {
    EXPECT_THAT(node->log().why_no_host(), HasSubstr("another version"));
  }

  call.lists_another_version = false;
  EXPECT_TRUE(says(call, call[0], "they have gone"));
}

TEST(Histories, ALoneHostKeepsOnlySoManyEventsWaiting) {
  Call call;
  call.gather(2);
  call[1].kill();
  call.run_for(3s);
  RequestId last = 0;
  for (size_t line = 0; line <= control::kMostWaitingRequests; ++line) {
    last = call[0].chat(std::to_string(line));
    call.run_for(20ms);
  }
  EXPECT_THAT(call[0].refusal(last), HasSubstr("too many"));
  EXPECT_THAT(call[0].log().why_no_host(), HasSubstr("`start`"));

  call[1].start();
  EXPECT_TRUE(call.converges(30s)) << call.describe();
  EXPECT_EQ(call[1].chats().size(), control::kMostWaitingRequests);
}

// The parameter is the size of the restored machine's branch, beside a call of three.
class TwoLiveCalls : public testing::TestWithParam<size_t> {};

TEST_P(TwoLiveCalls, TheFirstGoesOnWhateverTheirSizes) {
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
    EXPECT_EQ(node->running(), in_first(*node)) << call.describe();
  }
  // As it is told to, with a new folder.
  call[0].restore_folder({});
  call[0].start();
  EXPECT_TRUE(says(call, call[0], "back"));
  EXPECT_THAT(call[0].chats(), ElementsAre("first history", "back"));
  // The mark of the branch that it gave up must not keep it from standing.
  EXPECT_FALSE(call[0].stored().is_forgetful());
}

INSTANTIATE_TEST_SUITE_P(Members, TwoLiveCalls, testing::Values(1, 2, 5));

// Two restored machines go on from one log.
TEST(Siblings, TheLaterStops) {
  Call call;
  call.gather(1);
  call.may_fork = true;
  const StoredState copy = call[0].disk;
  const auto go_on_with_a_guest = [&]() -> Node& {
    call[0].kill();
    call[0].disk = copy;
    call[0].start();
    Node& guest = call.add();
    EXPECT_TRUE(says(call, guest, guest.name()));
    call.run_for(1s);
    return guest;
  };
  Node& earlier = go_on_with_a_guest();
  earlier.kill();
  const Node& later = go_on_with_a_guest();
  const StoredState kept = earlier.disk;
  earlier.start();
  call.run_for(10s);

  EXPECT_TRUE(earlier.running());
  EXPECT_EQ(earlier.disk.records, kept.records);
  EXPECT_THAT(later.told.join_refusal, HasSubstr("forked"));
  EXPECT_THAT(call[0].told.join_refusal, HasSubstr("forked"));
}

}  // namespace
}  // namespace lanternhall::log_test
