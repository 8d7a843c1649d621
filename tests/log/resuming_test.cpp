#include <gmock/gmock.h>

#include "log/call.h"

// How a call goes on from its members' disks, and when it waits.
namespace lanternhall::log_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

auto waits_for(const std::string& names) {
  return testing::AllOf(HasSubstr("waits for " + names + ", since"), HasSubstr("`reopen`"));
}

TEST(Resuming, BeginsNoNewHistory) {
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

TEST(Resuming, MembersWithoutASeatKeepWhatTheyAppliedJustBeforeAPowerCut) {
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

TEST(Resuming, ADiskThatHangsHoldsNoEventBackForLong) {
  Call call;
  call.gather(8);
  Node& member = call.non_voter();
  member.disk_hangs = true;
  call[0].chat("hello");

  EXPECT_TRUE(call.run_until([&] { return !member.chats().empty(); }, 300ms));
}

TEST(Resuming, ASplitForksNothingEvenIfTheRendezvousSeesOnlyTheSmallerPart) {
  Call call;
  call.gather(5);
  const auto is_few = [&](const Node& node) { return &node == &call[3] || &node == &call[4]; };
  for (const auto& node : call.nodes()) node->reaches_keeper = is_few(*node);
  call.lose([&](const Datagram& sent) { return is_few(sent.from) != is_few(sent.to); });
  call[4].start();

  EXPECT_FALSE(says(call, call[3], "apart", 2h));
  call.heal();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Resuming, AMemberThatWasLeftRunningWaitsForTheVotersHoweverLong) {
  Call call;
  call.gather(5);
  for (size_t gone = 0; gone < 4; ++gone) call[gone].kill();
  call.run_for(2h);
  call[3].start();
  EXPECT_FALSE(says(call, call[4], "next meeting", 1min));
  EXPECT_THAT(call[4].log().trouble().why_no_host().text, waits_for("m0, m1 and m2"));

  for (const size_t back : {0, 1}) call[back].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Resuming, TwoThatSleptThroughTheEndOfTheLastMeetingWaitForTheVoters) {
  Call call;
  call.gather(5);
  for (size_t gone = 0; gone < 3; ++gone) call[gone].kill();
  for (const size_t asleep : {3, 4}) call[asleep].pause_for(2h);
  call.run_for(2h);
  EXPECT_FALSE(says(call, call[4], "next meeting", 1min));

  for (const size_t back : {0, 1}) call[back].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Resuming, ANewcomerIsNoVoterAndLearnsWhomTheCallWaitsFor) {
  Call call;
  call.gather(3);
  for (const auto& node : call.nodes()) node->kill();
  call[2].start();
  const Node& newcomer = call.add();
  EXPECT_FALSE(says(call, call[2], "in company", 1min));
  EXPECT_THAT(newcomer.log().trouble().why_no_host().text, waits_for("m0 and m1"));

  for (const size_t back : {0, 1}) call[back].start();
  EXPECT_TRUE(call.converges()) << call.describe();
}

TEST(Resuming, AnEarlyLeaverNamesTheVotersOfTheKeepersLog) {
  Call call;
  call.gather(5);
  for (const size_t gone : {4, 3, 2}) leave(call, call[gone]);
  for (const size_t last : {0, 1}) call[last].kill();
  for (const size_t back : {4, 1}) call[back].start();
  call.run_for(5s);

  EXPECT_THAT(call[4].log().trouble().why_no_host().text, waits_for("m0"));
}

TEST(Resuming, AFolderThatMissedManyMeetingsGetsEveryEventAndCanPassThemOn) {
  Call call;
  call.gather(3);
  for (const size_t gone : {1, 2}) leave(call, call[gone]);
  constexpr size_t kMeetings = 96;
  for (size_t restart = 0; restart < kMeetings; ++restart) {
    call[0].start();
    ASSERT_TRUE(says(call, call[0], std::to_string(restart)));
  }
  call[1].start();
  ASSERT_TRUE(says(call, call[1], "back"));
  EXPECT_EQ(call[1].chats().size(), kMeetings + 1);

  leave(call, call[0]);
  call[2].start();
  ASSERT_TRUE(says(call, call[2], "back too"));
  EXPECT_EQ(call[2].chats().size(), kMeetings + 2);
}

TEST(Resuming, TwoEmptyDisksCountAsOne) {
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

TEST(Resuming, AFormerHostThatIsKnownToBeOldStillCountsAsTheOneBadDisk) {
  Call call;
  call.gather(1);
  const StoredState copy = call[0].disk;
  call.gather(3);
  for (const auto& node : call.nodes()) node->kill();
  call[0].restore_folder(copy);
  for (const auto& node : call.nodes()) node->start();

  EXPECT_TRUE(says(call, call[0], "again"));
}

// Its log could end in the unseating, and be the newest without letting it stand.
TEST(Resuming, AHostSendsNothingThatItsDiskLacksToAVoterWhoseUnseatingItHasUndone) {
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

TEST(Resuming, ASecondSeatThatWentToAFullDiskIsTakenBack) {
  Call call;
  call.gather(2);
  leave(call, call[1]);
  // Its disk fills once it has caught up, so the seat is the first thing that it cannot store.
  call.lose([&](const Datagram&) {
    call[1].disk_full |= call[0].stored().seating().members() == 2;
    return false;
  });
  call[1].start();
  call.run_for(3s);
  ASSERT_TRUE(call[1].disk_full);

  EXPECT_TRUE(says(call, call.add(), "a healthy member"));
}

TEST(Resuming, AMemberThatIsCatchingUpOutwaitsARestartOfTheOnlyHolder) {
  Call call;
  call.gather(2);
  leave(call, call[1]);
  for (int line = 0; line < 100; ++line) {
    ASSERT_TRUE(says(call, call[0], std::to_string(line) + std::string(800, '.')));
  }
  call.lose([](const Datagram& sent) { return sent.as<control::News>().has_value(); });
  call[1].start();
  call.run_for(1s);
  call.keeper.stop();
  call[0].start();
  call.heal();
  call.run_for(2min);
  ASSERT_TRUE(call[1].running()) << call[1].told.join_refusal;

  call.keeper.start();
  EXPECT_TRUE(says(call, call[1], "back", 15s));
  EXPECT_EQ(call[1].chats().size(), 101U);
}

TEST(Resuming, AnEarlyLeaverGetsEventsThatTheLastLeaverNeverHad) {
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
  EXPECT_TRUE(says(call, early, "back"));
  EXPECT_EQ(early.chats().size(), 101U);
}

TEST(Resuming, AKickThatNeverCommittedKeepsNobodyOut) {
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

TEST(Resuming, ACutOffHostsUncommittedLineIsNoFork) {
  Call call;
  call.gather(3);
  call.isolate(call[0]);
  const RequestId line = call[0].chat("written in the cut");
  for (const size_t other : {1, 2}) call[other].start();
  EXPECT_FALSE(says(call, call[1], "without the host", 1min));
  call.heal();

  EXPECT_TRUE(call.converges()) << call.describe();
  EXPECT_TRUE(call[0].running() && call[0].acked(line));
}

TEST(Resuming, AHostThatWakesAfterLaterMeetingsCostsNobodyItsLog) {
  Call call;
  call.gather(3);
  call[0].pause_for(2min);
  const Time wakes = call.now() + 2min;
  call.run_for(40s);
  for (const size_t gone : {1, 2}) leave(call, call[gone]);
  call[2].start();
  ASSERT_TRUE(says(call, call[2], "second meeting"));
  leave(call, call[2]);
  call.run_for(wakes - 1s - call.now());
  call[2].start();

  EXPECT_TRUE(says(call, call[2], "third meeting", 15s));
  call.run_for(3s);  // a line for its own meeting would be refused
  EXPECT_TRUE(says(call, call[0], "awake"));
  EXPECT_THAT(call[0].chats(), ElementsAre("second meeting", "third meeting", "awake"));
}

TEST(Resuming, AnIntactDiskThatIsMerelyBehindIsNotBlamed) {
  Call call;
  call.gather(2);
  call.isolate(call[1]);
  call[0].chat("on the host's disk alone");
  call.run_for(100ms);
  call.keeper.stop();
  for (const auto& node : call.nodes()) node->start();
  call.heal();
  call.run_for(6s);

  for (const auto& node : call.nodes()) EXPECT_FALSE(node->names_lost_disk());
}

}  // namespace
}  // namespace lanternhall::log_test
