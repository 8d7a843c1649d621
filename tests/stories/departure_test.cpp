#include <gtest/gtest-spi.h>

#include "leavers.h"

// A member that leaves, is kicked or is about to sleep takes no new role, lets anyone succeed it,
// and is done only when nobody depends on it.
namespace lanternhall::story {
namespace {

constexpr Duration kPlannedGap = 300ms;
const Person kLeaf{.max_children = 0};

void ask_to_sleep(Story& call, const std::string& name) {
  call.tell(name, [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
}

bool gets_ready(Story& call, const std::string& name, Duration within = 3s) {
  return call.run_until([&] { return call.peer(name).ready_to_sleep(); }, within);
}

PeerState last_state(const Story& call, const std::string& name) {
  return call.diary(name).all<StateChanged>().back().state;
}

bool saw_leave(const Story& call, const std::string& witness, const std::string& leaver) {
  return std::ranges::any_of(call.diary(witness).all<Applied>(), [&](const Applied& event) {
    return event.kind == EventKind::kLeave && event.from == leaver;
  });
}

class KickedHost : public testing::TestWithParam<bool> {};

TEST_P(KickedHost, IsSucceededByAModeratorWhoFeedsNobody) {
  const bool asleep = GetParam();
  Story call;
  call.join("ada", asleep ? Person{} : kLeaf);
  call.join("bo");
  if (asleep) ask_to_sleep(call, "ada");
  ASSERT_TRUE(call.run_until([&] { return call.host() == "bo"; }));
  call.run_for(2s);

  EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo"), 3s), Answer::kAcked);
  EXPECT_EQ(call.await(call.chat("ada", "peace"), 1s), Answer::kAcked);
  call.run_for(1s);
  EXPECT_EQ(last_state(call, "bo"), PeerState::kKicked);
}

INSTANTIATE_TEST_SUITE_P(ALeafOrASleeper, KickedHost, testing::Bool());

// The parameter is whether the moderator is on a phone, or else takes no children.
class KickedHostBesideAHungDisk : public testing::TestWithParam<bool> {};

TEST_P(KickedHostBesideAHungDisk, DoesNotAskItTwiceToTakeOver) {
  Story call(with_an_absent_owner({.video_kbps = 0}));
  call.join("ada");
  call.join("bo", GetParam() ? Person{.link = kPhone} : kLeaf);
  call.join("cy", {.claimed_kbps = 25'000});
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "bo")), Answer::kAcked);
  call.run_for(3s);
  call.hang_disk("cy");

  EXPECT_EQ(call.await(call.order("bo", RequestKind::kKick, "ada"), 6s), Answer::kAcked);
  EXPECT_EQ(call.count("cy", TraceKind::kStood), 1U);
}

INSTANTIATE_TEST_SUITE_P(ALeafOrAPhone, KickedHostBesideAHungDisk, testing::Bool());

TEST(TwoKicks, OfRelaysWhoseChildrenCannotMoveDoNotHoldEachOtherUp) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"}, {.max_children = 2});
  call.join_all({"di", "eli", "fay", "gus"}, kLeaf);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kPromote, "di")), Answer::kAcked);
  call.run_for(3s);
  const Ticket first = call.order("ada", RequestKind::kKick, "bo");
  const Ticket second = call.order("di", RequestKind::kKick, "cy");
  call.run_for(2500ms);

  EXPECT_EQ(call.answer(first), Answer::kAcked);
  EXPECT_EQ(call.answer(second), Answer::kAcked);
}

class LongPaste : public testing::TestWithParam<const char*> {};

TEST_P(LongPaste, DoesNotHoldUpItsAuthorsLeave) {
  const std::string leaver = GetParam();
  const std::string other = leaver == "ada" ? "bo" : "ada";
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo"}, {.claimed_kbps = 1000});
  call.run_for(2s);
  std::vector<Ticket> lines(600);
  for (Ticket& line : lines) line = call.chat(leaver, std::string(200, 'x'));
  call.run_for(500ms);
  call.leave(leaver);
  call.run_for(3s);

  EXPECT_TRUE(saw_leave(call, other, leaver));
  const auto answered = [&](Answer answer) {
    return std::ranges::count(lines, answer, [&](const Ticket& line) { return call.answer(line); });
  };
  EXPECT_EQ(answered(Answer::kNone), 0);
  EXPECT_EQ(answered(Answer::kAcked), std::ssize(call.chats(other)));
  EXPECT_EQ(call.await(call.chat(other, "still here"), 1s), Answer::kAcked);
}

INSTANTIATE_TEST_SUITE_P(HostOrGuest, LongPaste, testing::Values("ada", "bo"));

TEST(Leaving, WhileItsKnockIsOnTheWayLogsALeaveAfterTheJoin) {
  Story call({.rtt_same_region_ms = 100});
  call.join_all({"ada", "bo", "cy"});
  call.arrive("di");
  ASSERT_TRUE(call.run_until([&] { return call.stats("ada").members.size() == 4; }));
  call.leave("di");
  call.run_for(3s);

  EXPECT_TRUE(saw_leave(call, "ada", "di"));
}

// The parameter is the delay of the newcomer's line in ms. On a slow one, it knocks as it greets.
class LeavingAsItArrives : public testing::TestWithParam<double> {};

TEST_P(LeavingAsItArrives, LeavesNoJoinWithoutALeave) {
  int admitted = 0;
  for (Duration after = 100ms; after < 1500ms; after += 100ms) {
    SCOPED_TRACE(after / 1ms);
    Story call({.video_kbps = 0});
    call.join_all({"ada", "bo"});
    Person newcomer;
    newcomer.link.delay_ms = GetParam();
    call.arrive("di", newcomer);
    call.run_for(after);
    call.leave("di");
    call.run_for(3s);

    EXPECT_EQ(last_state(call, "di"), PeerState::kLeft);
    call.run_for(2s);
    EXPECT_EQ(call.stats("ada").members.size(), 2U);
    admitted += saw_leave(call, "ada", "di") ? 1 : 0;
  }
  EXPECT_GT(admitted, 0);
}

INSTANTIATE_TEST_SUITE_P(NearAndFar, LeavingAsItArrives, testing::Values(50., 130., 200., 300.));

TEST(Leaving, ANewcomerWhoseKnocksWereLostKnocksNoMore) {
  for (Duration heals_after = 500ms; heals_after < 2500ms; heals_after += 100ms) {
    SCOPED_TRACE(heals_after / 1ms);
    Story call({.video_kbps = 0, .rtt_same_region_ms = 300});
    call.join("ada");
    call.run_for(2s);
    call.arrive("bo");
    call.partition({"ada"});
    call.run_for(1500ms);
    call.leave("bo");
    call.run_for(heals_after);
    call.heal();
    call.run_for(5s);

    EXPECT_EQ(call.stats("ada").members.size(), 1U);
    EXPECT_FALSE(saw_leave(call, "ada", "bo"));
  }
}

class FarHost : public testing::TestWithParam<std::pair<double, double>> {};

TEST_P(FarHost, OfTwoLeavesItsGuestACallThatWorks) {
  const auto [round_trip_ms, fsync_ms] = GetParam();
  Story call({.video_kbps = 0, .rtt_same_region_ms = round_trip_ms, .fsync_ms = fsync_ms});
  call.join_all({"ada", "bo"});
  call.run_for(5s);
  call.leave("ada");
  call.run_for(3s);

  EXPECT_EQ(call.await(call.chat("bo", "still here"), 2s), Answer::kAcked);
  EXPECT_TRUE(saw_leave(call, "bo", "ada"));
}

INSTANTIATE_TEST_SUITE_P(PathAndDisk, FarHost,
                         testing::Values(std::pair(500., 5.), std::pair(300., 100.)));

// Six meet, and five leave, each time whoever hosts. Gives the answer to a line of the last.
Answer chat_after_the_others_leave(double round_trip_ms, Duration apart) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = round_trip_ms});
  Names present{"ada", "bo", "cy", "di", "eli", "fay"};
  call.join_all(present);
  call.run_for(8s);
  leave_host_by_host(call, present, apart);
  call.run_for(3s);
  return call.await(call.chat(present[0], "still here"), 3s);
}

TEST(EmptyingCall, GoesOnThoughEveryHostLeavesASecondAfterTheLast) {
  for (const Duration apart : {1050ms, 1100ms, 1150ms, 1200ms}) {
    EXPECT_EQ(chat_after_the_others_leave(240, apart), Answer::kAcked) << to_ms(apart);
  }
}

class Sleepers : public testing::TestWithParam<std::pair<int, int>> {};

TEST_P(Sleepers, MayShutTheirLidsAsSoonAsTheyAreReady) {
  const auto [size, count] = GetParam();
  const Names everyone{"ada", "bo", "cy", "di", "eli", "fay"};
  Story call({.video_kbps = 0});
  call.join_all({everyone.begin(), everyone.begin() + size});
  call.run_for(3s);
  Names awake = call.voters().empty() ? everyone : call.voters();
  std::erase(awake, "ada");
  awake.resize(count);
  for (const std::string& name : awake) ask_to_sleep(call, name);
  for (const Time end = call.now() + 2s; !awake.empty(); call.run_for(1ms)) {
    ASSERT_LT(call.now(), end);
    std::erase_if(awake, [&](const std::string& name) {
      const bool ready = call.peer(name).ready_to_sleep();
      if (ready) call.pause(name);
      return ready;
    });
  }
  call.run_for(2s);

  EXPECT_EQ(call.await(call.chat("ada", "we go on"), 1s), Answer::kAcked);
}

INSTANTIATE_TEST_SUITE_P(SoManyOfSoMany, Sleepers,
                         testing::Values(std::pair(2, 1), std::pair(3, 2), std::pair(4, 2),
                                         std::pair(5, 4), std::pair(6, 3)));

// The new host takes the sleeper's seat in the very step in which it begins.
TEST(SleepOnSlowDisks, OfTheHostOfTwoDisconnectsNobody) {
  Story call({.video_kbps = 0, .fsync_ms = 1000});
  call.join_all({"ada", "bo"});
  call.run_for(10s);
  ask_to_sleep(call, "ada");
  ASSERT_TRUE(gets_ready(call, "ada", 6s));

  for (const char* name : {"ada", "bo"}) {
    EXPECT_THAT(
        call.diary(name).all<StateChanged>(),
        testing::Each(testing::Field(&StateChanged::state, testing::Ne(PeerState::kDisconnected))));
  }
}

// The sleeper has given up its seat, so the other two are a pair.
TEST(Nap, ACallOfThreeOutlivesAHostThatCrashedWhileOneMemberSlept) {
  Story call(seated_members({.video_kbps = 0}));
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  ask_to_sleep(call, "cy");
  ASSERT_TRUE(gets_ready(call, "cy"));
  call.pause("cy", 2s);
  call.kill("ada");
  call.run_for(2s);
  call.tell("cy", [](Peer& peer, Time now) { peer.network_changed(now); });
  const Answer answer = call.await(call.chat("bo", "two of three are here"), 6s);

  EXPECT_EQ(answer, Answer::kAcked);
}

class NapOfTheThird : public testing::TestWithParam<const char*> {};

// What the sleeper's seat would cost, if it kept it.
TEST_P(NapOfTheThird, HoldsUpNeitherARestartNorANewcomer) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  ask_to_sleep(call, "cy");
  ASSERT_TRUE(gets_ready(call, "cy"));
  call.pause("cy");
  call.kill("bo");
  call.run_for(2s);
  const std::string next = GetParam();
  next == "bo" ? call.restart(next) : call.arrive(next);

  EXPECT_EQ(call.await(call.chat("ada", "we go on"), 6s), Answer::kAcked);
}

INSTANTIATE_TEST_SUITE_P(OfEither, NapOfTheThird, testing::Values("bo", "di"));

TEST(SleepingVoter, ThatHearsNobodyIsReadyWithoutAHostsWord) {
  Story call{seated_members()};
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  call.partition({"cy"});
  ask_to_sleep(call, "cy");

  EXPECT_TRUE(gets_ready(call, "cy", 5s));
}

TEST(SleepingHost, IsNotReadyWhileItFeedsLeavesThatNobodyElseCan) {
  Story call;
  call.join("ada");
  call.join_all({"bo", "cy"}, kLeaf);
  call.run_for(2s);
  call.mark();
  ask_to_sleep(call, "ada");
  EXPECT_FALSE(gets_ready(call, "ada", 5s));
  EXPECT_LT(call.gap("bo"), kPlannedGap);

  call.join("di");
  EXPECT_TRUE(gets_ready(call, "ada", 5s));
}

TEST(SleepingHost, IsReadyOnceTheOnlyOtherMemberSleeps) {
  Story call;
  call.join_all({"ada", "bo"});
  ask_to_sleep(call, "bo");
  ASSERT_TRUE(gets_ready(call, "bo"));
  call.pause("bo");
  ask_to_sleep(call, "ada");

  EXPECT_TRUE(gets_ready(call, "ada", 4s));
}

class LastAwake : public testing::TestWithParam<Names> {};

TEST_P(LastAwake, LeavesTheCallToAMemberThatHasAskedToSleep) {
  Story call({.rtt_same_region_ms = 180});
  call.join_all(GetParam());
  call.join("bo");
  call.run_for(3s);
  ask_to_sleep(call, "bo");
  ASSERT_TRUE(gets_ready(call, "bo"));
  call.run_for(1s);
  for (const std::string& name : GetParam()) call.leave(name);
  call.run_for(3s);
  call.tell("bo", [](Peer& peer, Time now) { peer.network_changed(now); });

  EXPECT_EQ(call.await(call.chat("bo", "still here"), 3s), Answer::kAcked);
}

INSTANTIATE_TEST_SUITE_P(OneOrTwo, LastAwake, testing::Values(Names{"ada"}, Names{"ada", "cy"}));

class DepartingSuccessor : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "cy", "di", "eli"});
    call.join("bo", {.claimed_kbps = 25'000});
    call.give_floor("eli");
    call.run_for(4s);
    for (const char* name : {"bo", "cy", "di", "eli"}) call.place(name, "ada");
    call.run_for(1s);
    call.mark();
  }

  Story call{{.rtt_same_region_ms = 50}};
};

TEST_F(DepartingSuccessor, RefusesTheCrownIfItIsLeaving) {
  call.when("ada", TransferPhase::kCommit, [&] { call.leave("bo"); });

  EXPECT_EQ(call.await(call.transfer_host("ada", "bo")), Answer::kRefused);
  call.run_for(3s);
  EXPECT_EQ(call.count("bo", TraceKind::kRootBegan), 0U);
  EXPECT_EQ(call.host(), "ada");
  EXPECT_LT(call.gap("cy"), kPlannedGap);
}

TEST_F(DepartingSuccessor, IsPassedOverByALeavingHostIfItIsAboutToSleep) {
  std::string sleeper;
  call.when("ada", TransferPhase::kCommit, [&] {
    sleeper = call.steps("ada", TransferPhase::kCommit).front().other;
    ask_to_sleep(call, sleeper);
  });
  call.leave("ada");
  ASSERT_TRUE(call.run_until([&] { return !sleeper.empty(); }));
  ASSERT_TRUE(gets_ready(call, sleeper));
  call.run_for(200ms);
  call.pause(sleeper);
  call.run_for(4s);

  EXPECT_EQ(call.count(sleeper, TraceKind::kRootBegan), 0U);
  EXPECT_LT(call.gap(sleeper == "cy" ? "di" : "cy"), kPlannedGap);
}

TEST_F(DepartingSuccessor, HandsOverInTimeThoughItsPredecessorSleepsWithoutAReport) {
  call.lose(tree::Report{}).from("ada");
  ask_to_sleep(call, "ada");
  ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kRootBegan) > 0; }));
  const std::string successor = call.steps("", TraceKind::kRootBegan).front().who;
  call.leave(successor);
  ASSERT_TRUE(call.run_until([&] { return call.count("ada", TraceKind::kRootEnded) > 0; }));
  call.run_for(100ms);
  call.pause("ada");
  call.run_for(4s);

  EXPECT_EQ(call.count(successor, TransferPhase::kDrain), 1U);
  EXPECT_LT(call.gap(successor == "cy" ? "di" : "cy"), kPlannedGap);
}

TEST(WakingLaptop, IsTheRootAgainAmongMembersThatFeedNobody) {
  Story call;
  call.join("ada");
  call.join_all({"bo", "cy"}, kLeaf);
  call.run_for(3s);
  call.pause("ada", 4s);
  call.run_for(4s);

  EXPECT_TRUE(call.settle(6s));
  EXPECT_EQ(call.parent("bo"), "ada");
}

}  // namespace
}  // namespace lanternhall::story
