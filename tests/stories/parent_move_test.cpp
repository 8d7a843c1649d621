#include "support/story.h"

// Promises 1, 3 and 4 for a planned move. In each story di moves from bo to cy, with eli below it.
namespace lanternhall::story {
namespace {

using testing::AnyOf;
using testing::Values;

constexpr Duration kPlannedGap = 100ms;

class Move : public testing::Test {
 protected:
  explicit Move(const Setting& setting = {}) : call(setting) {}

  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di", "eli", "fay", "gus"});
    for (const char* name : {"bo", "cy", "fay", "gus"}) call.place(name, "ada");
    call.place("di", "bo");
    call.place("eli", "di");
    before = call.generation("di");
    call.mark();
  }

  void expect_no_interruption() {
    call.run_for(2s);
    EXPECT_LT(call.gap("di"), kPlannedGap);
    EXPECT_LT(call.gap("eli"), kPlannedGap);
    EXPECT_EQ(call.missed("eli"), 0U);
  }

  void expect_a_speaker_to_stay_away_from_cy(double delay_ms) {
    call.impair({"cy"}, {.delay_ms = delay_ms});
    call.impair({"di"}, {.delay_ms = 50});
    call.run_for(5s);
    call.give_floor("di");
    call.run_for(5s);
    call.place("di", "bo");
    call.place("eli", "di");
    call.mark();

    EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kRefused);
    call.run_for(2s);
    EXPECT_LT(call.gap("eli"), 300ms);
  }

  void expect_no_slot_left_behind() {
    call.run_for(6s);
    for (const char* name : {"bo", "cy"}) {
      const PeerStats stats = call.stats(name);
      EXPECT_EQ(stats.reserved, 0U) << name;
      EXPECT_EQ(std::ranges::count(stats.children, "di"), call.parent("di") == name) << name;
    }
  }

  Story call;
  Generation before;
};

TEST_F(Move, TakesTheSubtreeAlongUnderTheNextGeneration) {
  EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kAcked);

  EXPECT_EQ(call.parent("di"), "cy");
  EXPECT_EQ(call.parent("eli"), "di");
  EXPECT_EQ(call.generation("di"), call.steps("di", kPlannedAttempt).at(0).generation);
  EXPECT_GT(call.generation("di"), before);
  expect_no_interruption();
  expect_no_slot_left_behind();
}

struct Message {
  const char* name;
  Kind kind;
  const char* from;
  const char* to;
};

const Message kBeforeTheSwap[] = {
    {"Prepare", tree::Prepare{}, "di", "cy"}, {"Grant", tree::Grant{}, "cy", "di"},
    {"Probe", tree::Probe{}, "di", "cy"},     {"ProbeEcho", tree::ProbeEcho{}, "cy", "di"},
    {"Commit", tree::Commit{}, "di", "cy"},   {"NewFeed", Channel::kFeed, "cy", "di"}};
const Message kAfterTheSwap[] = {{"Release", tree::Release{}, "di", "bo"},
                                 {"Renew", tree::Renew{}, "di", "cy"}};

std::string message_name(const testing::TestParamInfo<Message>& info) { return info.param.name; }

class EachMessage : public Move, public testing::WithParamInterface<Message> {
 protected:
  static Rule& aim(Rule& rule) { return rule.from(GetParam().from).to(GetParam().to); }

  void expect_a_clean_move(const Rule& rule) {
    EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kAcked);
    expect_no_interruption();
    expect_no_slot_left_behind();
    EXPECT_GT(rule.hits(), 0U);
    EXPECT_EQ(call.parent("di"), "cy");
    EXPECT_EQ(call.count("di", TraceKind::kSwapped), 1U);
    EXPECT_EQ(call.count("cy", TraceKind::kSlotGranted), 1U);
  }
};

TEST_P(EachMessage, IsLostTwice) { expect_a_clean_move(aim(call.lose(GetParam().kind)).times(2)); }

TEST_P(EachMessage, IsRepeated) { expect_a_clean_move(aim(call.repeat(GetParam().kind, 30ms))); }

TEST_P(EachMessage, IsOvertakenByItsRetry) {
  expect_a_clean_move(aim(call.delay(GetParam().kind, 300ms)).once());
}

TEST_P(EachMessage, ArrivesAfterEveryLeaseHasEnded) {
  expect_a_clean_move(aim(call.delay(GetParam().kind, 6s)).once());
}

INSTANTIATE_TEST_SUITE_P(BeforeTheSwap, EachMessage, testing::ValuesIn(kBeforeTheSwap),
                         message_name);
INSTANTIATE_TEST_SUITE_P(AfterTheSwap, EachMessage, testing::ValuesIn(kAfterTheSwap), message_name);

class NeededMessage : public EachMessage {
 protected:
  void expect_to_stay_and_burn_the_generation() {
    EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kRefused);
    expect_no_interruption();
    expect_no_slot_left_behind();
    EXPECT_EQ(call.parent("di"), "bo");
    EXPECT_EQ(call.generation("di"), before);

    call.heal();
    EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kAcked);
    EXPECT_GT(call.generation("di"), before);
    EXPECT_GT(call.generation("di"), call.steps("di", kPlannedAttempt).at(0).generation);
  }
};

TEST_P(NeededMessage, NeverArrives) {
  aim(call.lose(GetParam().kind));
  expect_to_stay_and_burn_the_generation();
}

TEST_P(NeededMessage, AlwaysArrivesAfterTheAbort) {
  aim(call.delay(GetParam().kind, 2s));
  expect_to_stay_and_burn_the_generation();
}

INSTANTIATE_TEST_SUITE_P(BeforeTheSwap, NeededMessage, testing::ValuesIn(kBeforeTheSwap),
                         message_name);

struct Phase {
  const char* name;
  Cue cue;
};

class DeathInEachPhase : public Move, public testing::WithParamInterface<Phase> {
 protected:
  void move_and_kill(const Names& victims) {
    call.when("di", GetParam().cue, [this, victims] {
      for (const std::string& victim : victims) call.kill(victim);
    });
    ticket = call.move("di", "cy");
    call.run_for(3s);
  }

  Ticket ticket;
};

TEST_P(DeathInEachPhase, TheCandidateDies) {
  move_and_kill({"cy"});

  const bool swapped = call.answer(ticket) == Answer::kAcked;
  EXPECT_EQ(swapped, GetParam().cue.kind == TraceKind::kSwapped);
  EXPECT_EQ(call.parent("di"), "bo");
  EXPECT_EQ(call.count("di", kRollback), swapped ? 1U : 0U);
  const Generation tried = call.steps("di", kPlannedAttempt).at(0).generation;
  EXPECT_TRUE(swapped ? call.generation("di") > tried : call.generation("di") == before);
  EXPECT_LT(call.gap("eli"), swapped ? 200ms : kPlannedGap);
  EXPECT_EQ(call.missed("eli"), 0U);
}

TEST_P(DeathInEachPhase, TheOldParentDies) {
  move_and_kill({"bo"});

  EXPECT_NE(call.answer(ticket), Answer::kNone);
  EXPECT_THAT(call.parent("di"), AnyOf("ada", "cy", "fay", "gus"));
  EXPECT_GT(call.generation("di"), before);
  EXPECT_LT(call.gap("eli"), 200ms);
  EXPECT_EQ(call.missed("eli"), 0U);
}

TEST_P(DeathInEachPhase, BothDie) {
  move_and_kill({"bo", "cy"});

  EXPECT_NE(call.answer(ticket), Answer::kNone);
  EXPECT_THAT(call.parent("di"), AnyOf("ada", "fay", "gus"));
  EXPECT_GT(call.generation("di"), before);
  EXPECT_NE(call.generation("di"), call.steps("di", kPlannedAttempt).at(0).generation);
  EXPECT_LT(call.gap("eli"), 400ms);
}

TEST_P(DeathInEachPhase, TheChildDies) {
  move_and_kill({"di"});

  EXPECT_LT(call.gap("eli"), 200ms);
  EXPECT_EQ(call.missed("eli"), 0U);
  expect_no_slot_left_behind();
}

TEST_P(DeathInEachPhase, TheHostDies) {
  move_and_kill({"ada"});

  EXPECT_NE(call.answer(ticket), Answer::kNone);
  EXPECT_TRUE(call.settle(1s));
  EXPECT_LT(call.gap("eli"), 700ms);
}

TEST_P(DeathInEachPhase, TheChildSleepsThroughItsLease) {
  call.when("di", GetParam().cue, [this] { call.pause("di", 7s); });
  ticket = call.move("di", "cy");
  call.run_for(7500ms);

  EXPECT_TRUE(call.settle());
  EXPECT_NE(call.answer(ticket), Answer::kNone);
  EXPECT_GT(call.generation("di"), (Generation{before.incarnation, before.counter + 1}));
}

INSTANTIATE_TEST_SUITE_P(Move, DeathInEachPhase,
                         Values(Phase{"Prepare", kPlannedAttempt},
                                Phase{"Probe", TraceKind::kAttemptProbing},
                                Phase{"Commit", TraceKind::kAttemptCommitting},
                                Phase{"Drain", TraceKind::kSwapped}),
                         [](const auto& phase) { return phase.param.name; });

TEST_F(Move, UnderOwnChildIsRefused) {
  EXPECT_EQ(call.await(call.move("di", "eli")), Answer::kRefused);
  EXPECT_EQ(call.await(call.move("bo", "eli")), Answer::kRefused);

  EXPECT_EQ(call.parent("di"), "bo");
  EXPECT_EQ(call.parent("bo"), "ada");
  expect_no_interruption();
}

TEST_F(Move, OfTwoCrossedMovesAtMostOnePasses) {
  const Ticket there = call.move("bo", "cy");
  const Ticket back = call.move("cy", "bo");

  const int passed = static_cast<int>(call.await(there) == Answer::kAcked) +
                     static_cast<int>(call.await(back) == Answer::kAcked);
  EXPECT_LE(passed, 1);
  EXPECT_TRUE(call.parent("bo") == "ada" || call.parent("cy") == "ada");
  expect_no_interruption();
}

TEST_F(Move, ToAParentAQuarterSecondBehindEasesIn) {
  call.impair({"cy"}, {.delay_ms = 120});
  call.run_for(4s);
  call.mark();

  EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kAcked);
  expect_no_interruption();
}

TEST_F(Move, ToAParentWhoseMediaIsTooOldToPlayIsRefused) {
  call.impair({"cy"}, {.delay_ms = 400});
  call.run_for(6s);
  call.mark();

  EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kRefused);
  EXPECT_EQ(call.count("di", AbortReason::kTooFarBehind), 1U);
  expect_no_interruption();
}

// Either move alone leaves fay in time, and the two together would not.
TEST_F(Move, ToASlowParentIsGivenUpWhenAFarMemberMovesInBelow) {
  call.impair({"cy"}, {.delay_ms = 120});
  call.impair({"fay"}, {.delay_ms = 150});
  call.run_for(10s);
  call.place("di", "bo");
  call.place("fay", "ada");
  call.mark();
  const Ticket below = call.move("fay", "eli");
  call.run_for(330ms);

  EXPECT_EQ(call.await(call.move("di", "cy")), Answer::kRefused);
  EXPECT_EQ(call.await(below), Answer::kAcked);
  call.run_for(2s);
  EXPECT_LT(call.gap("fay"), 300ms);
}

TEST_F(Move, ThatWasRequestedIsNotUndoneByAdvice) {
  call.place("fay", "eli");
  call.run_for(40s);
  EXPECT_EQ(call.stats("fay").depth, 4U);

  call.run_for(30s);
  EXPECT_LE(call.stats("fay").depth, 2U);
}

TEST_F(Move, ALeavingRelayHandsItsChildOverFirst) {
  call.leave("bo");

  expect_no_interruption();
  EXPECT_EQ(call.count("di", kRepairAttempt), 0U);
  EXPECT_THAT(call.parent("di"), AnyOf("ada", "cy", "fay", "gus"));
}

TEST_F(Move, AChildThatCannotMoveIsRescuedBeforeItsLeavingParentGoes) {
  call.lose(tree::Probe{}).from("di");
  call.leave("bo");

  ASSERT_TRUE(call.run_until([&] { return call.parent("di") != "bo"; }, 1500ms));
  expect_no_interruption();
}

// eli would hear di after 430 ms.
TEST_F(Move, OfASpeakerIsRefusedIfItsChildWouldHearItTooLate) {
  expect_a_speaker_to_stay_away_from_cy(110);
}

TEST_F(Move, AKickWaitsForItsTargetsChildToMove) {
  EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo"), 1s), Answer::kAcked);

  expect_no_interruption();
  EXPECT_EQ(call.count("di", kRepairAttempt), 0U);
  EXPECT_EQ(call.diary("bo").all<StateChanged>().back().state, PeerState::kKicked);
}

TEST_F(Move, AKickDoesNotWaitLongForARelayThatKeepsItsChild) {
  call.lose(tree::Dismiss{});

  EXPECT_EQ(call.await(call.order("ada", RequestKind::kKick, "bo"), 2s), Answer::kAcked);
  call.run_for(1s);
  EXPECT_THAT(call.parent("di"), AnyOf("ada", "cy", "fay", "gus"));
}

TEST_F(Move, ARelayAboutToSleepHandsItsChildOverFirst) {
  call.tell("bo", [](Peer& peer, Time now) { peer.prepare_to_sleep(now); });
  ASSERT_TRUE(call.run_until([&] { return call.peer("bo").ready_to_sleep(); }, 1s));
  call.pause("bo");

  expect_no_interruption();
  EXPECT_EQ(call.count("di", kRepairAttempt), 0U);
}

TEST(LeavingRelay, HandsOverAlongAPathThatHasJustHealed) {
  Story call;
  call.join_all({"ada", "bo"});
  call.join("cy", {.max_children = 0});
  call.place("cy", "bo");
  call.lose(kEverything).from("cy").to("ada");
  call.run_for(7s);
  call.heal();
  call.mark();

  call.leave("bo");
  call.run_for(4s);
  EXPECT_EQ(call.parent("cy"), "ada");
  EXPECT_EQ(call.count("cy", kRepairAttempt), 0U);
  EXPECT_LT(call.gap("cy"), 100ms);
}

}  // namespace
}  // namespace lanternhall::story
