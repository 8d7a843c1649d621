#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "keeper/bed.h"

// A lone server that comes back with an old or empty disk.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

// In a call with no owner, Ada and Bo moderate, and Bo hosts. Cy is a guest.
class Forgetting : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    ASSERT_TRUE(ada.say("joins", {Change::admit(bo.id()), Change::admit(cy.id()),
                                  ada.endorsed(Change::promote(bo.id()))}));
    ada.client.resign();
    ASSERT_TRUE(bo.host());
    ASSERT_TRUE(bo.say("one"));
    bed.run_for(1s);
    backup = bed.now;
  }
  std::vector<Change> list() const {
    return {Change::promote(ada.id()), Change::promote(bo.id()), Change::admit(cy.id())};
  }
  Texts kept() {
    Member& reader = bed.add(1);
    EXPECT_TRUE(reader.read());
    return reader.texts();
  }
  Member& next_run_of(uint8_t person, Member& earlier) {
    earlier.is_up = false;
    ClientConfig config = bed.config_of(person);
    config.receipt = earlier.client.receipt();
    Member& later = bed.add(config);
    later.log = earlier.log;
    return later;
  }

  Bed bed{1};
  Member& ada = bed.add(1);
  Member& bo = bed.add(2);
  Member& cy = bed.add(3);
  Time backup;
};

TEST_F(Forgetting, AnIntactDiskForgetsNothing) {
  for (int n = 0; n < 3; ++n) {
    bo.append("under way");
    bed.run_for(bed.delay + 500us);
    bed.restart();
    ASSERT_TRUE(bo.say("more"));
  }
  EXPECT_EQ(bed.counters().times_forgotten, 0);
}

TEST_F(Forgetting, AHostsReceiptExposesAnOldDiskBeforeAnyoneIsElected) {
  ASSERT_TRUE(bo.say("two"));
  bo.is_up = false;
  bed.restart(0, backup);
  cy.client.stand({Purpose::kElect, {0, 3}});
  bed.run_for(2s);
  bo.is_up = true;
  ASSERT_TRUE(bed.run_until([&] { return cy.client.office() != Office::kStanding; }));
  EXPECT_EQ(cy.client.refusal(), Refusal::kMustReopen);
  EXPECT_EQ(bo.client.office(), Office::kDeposed);
}

TEST_F(Forgetting, TheHostReopensWithAllThatItAcknowledged) {
  ASSERT_TRUE(bo.say("two"));
  for (const Time disk : {backup, kLongAgo}) {
    bed.restart(0, disk);
    EXPECT_FALSE(bo.say("unsaved"));
    ASSERT_TRUE(bo.reopen(list()));
    ASSERT_TRUE(bo.say("more"));
    EXPECT_EQ(kept(), bo.texts());
  }
}

TEST_F(Forgetting, EveryRecordLosesItsSeatAndCanStillBeRead) {
  Member& other = bed.add(bed.config_of(9, 1));
  ASSERT_TRUE(other.create());
  bed.run_for(1s);
  backup = bed.now;
  ASSERT_TRUE(other.say("lost"));
  bed.restart(0, backup);
  bed.run_for(3s);
  EXPECT_EQ(bo.client.office(), Office::kDeposed);
  EXPECT_THAT(kept(), ElementsAre("first", "joins", "one"));
  EXPECT_FALSE(cy.win(Purpose::kReopen));
  EXPECT_EQ(cy.client.refusal(), Refusal::kMayNotReopen);
  EXPECT_TRUE(bo.reopen(list()));
}

TEST_F(Forgetting, AModeratorWithNoLogReopensARestoredServerWithAllThatItHas) {
  bo.is_up = false;
  bed.server().config().restore = true;
  bed.restart(0, backup);
  Member& back = bed.add(1);
  EXPECT_FALSE(back.win());
  ASSERT_EQ(back.client.view().status, AccessStatus::kForgotten);
  ASSERT_TRUE(back.win(Purpose::kReopen));
  back.client.open({.access = {Change::link(bed.suite, kFirstSecret), Change::promote(back.id())}});
  ASSERT_TRUE(back.say("two"));
  EXPECT_THAT(kept(), ElementsAre("first", "joins", "one", "two"));

  bo.is_up = true;
  EXPECT_FALSE(bo.say("in the old history"));
  EXPECT_EQ(bo.client.view().history, 1);
}

TEST_F(Forgetting, ABackupFromBeforeANewInviteIsReopenedByAModeratorWhoCameSince) {
  const Secret second = secret_of(202);
  const Change replacement = ada.endorsed(Change::link(bed.suite, second));
  ASSERT_TRUE(bo.say("new", {replacement}));
  bo.is_up = false;
  const auto with_new_invite = [&](uint8_t person) -> Member& {
    ClientConfig config = bed.config_of(person);
    config.secret = second;
    config.earlier_secrets = {kFirstSecret};
    return bed.add(config);
  };
  Member& di = with_new_invite(4);
  ASSERT_TRUE(di.host());
  ASSERT_TRUE(di.say("join", {Change::admit(di.id()), ada.endorsed(Change::promote(di.id()))}));
  bed.server().config().restore = true;
  bed.restart(0, backup);

  Member& moderator = with_new_invite(1);
  ASSERT_TRUE(moderator.read());
  EXPECT_THAT(moderator.texts(), ElementsAre("first", "joins", "one"));
  EXPECT_TRUE(di.reopen(list()));
}

// A newcomer that took that meeting for a live one would be shown its chat.
TEST_F(Forgetting, ARestartDoesNotReviveAMeetingThatHasEnded) {
  bo.is_up = false;
  bed.run_for(32s);
  bed.restart();
  Member& newcomer = bed.add(4);
  ASSERT_TRUE(newcomer.look());
  EXPECT_GE(newcomer.client.view().host_silence, 32s);
}

TEST_F(Forgetting, OneLossCostsTheSeatsOnce) {
  ASSERT_TRUE(bo.say("two"));
  ASSERT_TRUE(cy.look());
  cy.is_up = false;
  bed.restart(0, backup);
  ASSERT_TRUE(bo.reopen(list()));
  for (int n = 0; n < 2; ++n) {
    ASSERT_TRUE(next_run_of(3, cy).look());
    EXPECT_TRUE(bo.say("more"));
    bed.restart();
  }
}

TEST_F(Forgetting, ASecondLossIsNoticedToo) {
  ASSERT_TRUE(bo.say("two"));
  bed.restart(0, backup);
  ASSERT_TRUE(bo.reopen(list()));
  const Time later = bed.now;
  ASSERT_TRUE(bo.say("three"));
  bed.restart(0, later);
  EXPECT_FALSE(bo.say("four"));
  EXPECT_EQ(bo.client.view().status, AccessStatus::kForgotten);
}

TEST_F(Forgetting, ACrashLoopNeitherHidesAnOldDiskNorMakesOneUp) {
  ASSERT_TRUE(bo.say("two"));
  bo.is_up = false;
  for (const Time disk : {kNever, backup}) {
    for (int n = 0; n < 300; ++n) {
      bed.restart(0, n == 0 ? disk : kNever);
      bed.run_for(1s);
    }
    Member& back = next_run_of(2, bo);
    ASSERT_TRUE(back.look());
    back.is_up = false;
    EXPECT_EQ(bed.counters().times_forgotten, disk == backup ? 1 : 0);
  }
}

TEST_F(Forgetting, AReceiptIsOfNoUseToAnotherKeyOrOnceChanged) {
  ASSERT_TRUE(bo.say("two"));
  bo.is_up = false;
  bed.restart(0, backup);
  ASSERT_TRUE(next_run_of(3, bo).look());
  ClientConfig config = bed.config_of(2);
  config.receipt = bo.client.receipt();
  config.receipt[0] ^= 1;
  ASSERT_TRUE(bed.add(config).look());
  EXPECT_EQ(bed.counters().times_forgotten, 0);
  ASSERT_TRUE(next_run_of(2, bo).look());
  EXPECT_EQ(bed.counters().times_forgotten, 1);
}

TEST_F(Forgetting, AnOpeningThatIsCutShortLeavesTheLogAsItWas) {
  bed.server().config().restore = true;
  bed.restart();
  ASSERT_TRUE(bo.win(Purpose::kReopen));
  bo.client.open({list(), false, {}, std::vector<Entry>(100, {1, Bytes(900)})});
  const size_t rows = bed.server().rows().size();
  ASSERT_TRUE(bed.run_until([&] { return bed.server().rows().size() > rows + 20; }));
  bo.is_up = false;
  EXPECT_EQ(bo.client.stored(), 0);
  bed.restart();
  EXPECT_THAT(kept(), ElementsAre("first", "joins", "one"));
}

TEST_F(Forgetting, ALongLogIsReopenedFromItsSnapshotThroughLossAndARestart) {
  bed.restart(0, kLongAgo);
  bo.snapshot = Snapshot{{2, 500}, Bytes(20'000, 7)};
  bo.start = 500;
  bo.log.assign(100, {2, Bytes(500, 'x')});
  bed.loss = 0.2;
  ASSERT_TRUE(bo.win(Purpose::kReopen));
  std::vector<Change> access{Change::link(bed.suite, kFirstSecret), Change::promote(ada.id())};
  for (uint64_t n = 1; n <= 1000; ++n) access.push_back(Change::admit(MemberId{n}));
  bo.client.open({access, true, bo.snapshot, bo.log});
  bed.run_for(500ms);
  bed.restart();
  ASSERT_TRUE(bed.run_until([&] { return bo.client.stored() == 600; }, 30s));
  Member& reader = bed.add(1);
  ASSERT_TRUE(reader.read(3));
  EXPECT_EQ(reader.start, 500);
  EXPECT_EQ(reader.texts(), bo.texts());
}

TEST(Restoring, OneServersBackupWillDoAtAnotherOfThree) {
  Bed bed(3);
  ASSERT_TRUE(bed.add(1).create());
  bed.run_for(1s);
  bed.server().config().server = 1;
  bed.restart();
  ASSERT_EQ(bed.server().server()->condition(), Condition::kMisplaced);
  bed.server().config().restore = true;
  bed.restart();
  EXPECT_NE(bed.server().server()->condition(), Condition::kMisplaced);
}

TEST_F(Forgetting, AGuestCannotReopenABackupThoughItHostedLast) {
  bo.client.resign();
  ASSERT_TRUE(cy.host() && cy.say("two"));
  bed.server().config().restore = true;
  bed.restart();
  EXPECT_FALSE(cy.win(Purpose::kReopen));
  EXPECT_EQ(cy.client.refusal(), Refusal::kMayNotReopen);
  EXPECT_TRUE(bed.add(1).win(Purpose::kReopen));
}

// Bo has been kicked, and Cy, who moderates now, hosts.
class TakingBack : public Forgetting {
 protected:
  void SetUp() override {
    Forgetting::SetUp();
    bo.is_up = false;
    ASSERT_TRUE(cy.host());
    ASSERT_TRUE(cy.say(
        "kick", {ada.endorsed(Change::promote(cy.id())), ada.endorsed(Change::ban(bo.id()))}));
  }
  void expect_cy_to_take_it_back() {
    cy.is_up = true;
    ASSERT_TRUE(cy.look());
    EXPECT_TRUE(cy.client.view().may_take_back);
    ASSERT_TRUE(
        cy.reopen({Change::promote(ada.id()), Change::promote(cy.id()), Change::ban(bo.id())}));
    EXPECT_EQ(kept(), cy.texts());
    bed.run_for(1s);
    EXPECT_FALSE(next_run_of(2, bo).win(Purpose::kReopen));
  }
};

TEST_F(TakingBack, AKickedHostCannotReopenBesideANewerReceipt) {
  bed.restart(0, kLongAgo);
  Member& pest = next_run_of(2, bo);
  EXPECT_FALSE(pest.win(Purpose::kReopen));
  EXPECT_EQ(pest.client.refusal(), Refusal::kMayNotReopen);
}

TEST_F(TakingBack, FromAKickedHostWhoReopenedAnEmptyServer) {
  cy.is_up = false;
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(next_run_of(2, bo).reopen({Change::promote(bo.id()), Change::ban(cy.id())}));
  expect_cy_to_take_it_back();
}

TEST_F(TakingBack, FromAKickedHostWhoReopenedARestoredServer) {
  cy.is_up = false;
  bed.server().config().restore = true;
  bed.restart(0, backup);
  ASSERT_TRUE(next_run_of(2, bo).reopen(list()));
  expect_cy_to_take_it_back();
}

TEST_F(TakingBack, FromAStrangerWhoCreatedTheRecordAnew) {
  cy.is_up = false;
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(bed.add(9).create());
  expect_cy_to_take_it_back();
}

TEST_F(TakingBack, NotFromAModeratorWhoReopenedInGoodFaith) {
  cy.is_up = false;
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(ada.reopen(list()));
  cy.is_up = true;
  EXPECT_FALSE(cy.win(Purpose::kReopen));
  EXPECT_TRUE(ada.say("more"));
}

TEST_F(TakingBack, NotFromAReopenerWhoseBanWasLifted) {
  ASSERT_TRUE(cy.say("pardon", {ada.endorsed(Change::unban(bo.id()))}));
  cy.is_up = false;
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(next_run_of(2, bo).reopen(list()));
  cy.is_up = true;
  EXPECT_FALSE(cy.win(Purpose::kReopen));
}

TEST_F(TakingBack, NotFromAReopenerWhoHadNoReceipt) {
  cy.is_up = ada.is_up = false;
  bed.restart(0, kLongAgo);
  Member& moderator = bed.add(1);
  moderator.log = ada.log;
  ASSERT_TRUE(moderator.reopen(list()));
  ASSERT_TRUE(moderator.say("kick", {moderator.endorsed(Change::ban(bo.id()))}));
  Member& earlier_host = next_run_of(3, cy);
  EXPECT_FALSE(earlier_host.win(Purpose::kReopen));
  EXPECT_EQ(earlier_host.client.view().status, AccessStatus::kAdmitted);
  Member& kicked = next_run_of(2, bo);
  ASSERT_TRUE(kicked.look());
  EXPECT_EQ(kicked.client.view().status, AccessStatus::kBanned);
}

TEST_F(Forgetting, ADamagedRowSilencesTheServer) {
  bed.run_for(61s);
  bed.server().rows()[5].back() ^= 1;
  Member& reader = bed.add(1);
  EXPECT_FALSE(reader.read());
  EXPECT_THAT(reader.log, ::testing::IsEmpty());
  EXPECT_EQ(bed.server().server()->condition(), Condition::kDamaged);
}

TEST_F(Forgetting, AServerWithAnotherKeyIsNotTakenForTheKeeper) {
  bed.server().config().secret = secret_of(101);
  bed.restart(0, kLongAgo);
  EXPECT_FALSE(bo.say("two"));
  EXPECT_TRUE(bo.client.view().other_keeper);
  EXPECT_EQ(bed.counters().handshakes, 0);
  bo.client.set_keeper(std::nullopt);
  EXPECT_TRUE(bo.reopen(list()));
}

class KnownIssue : public Forgetting {};

// Without tokens, a server cannot tell one who starts many calls from many who start one each.
TEST_F(KnownIssue, AStrangerWhoStartsManyCallsLeavesRoomForOthers) {
  Bed small(1, 1, {.records = 20});
  for (uint8_t call = 1; call <= 20; ++call) small.add(small.config_of(9, call)).create();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(small.add(1).create()), "create()");
}

}  // namespace
}  // namespace lanternhall::keeper::testing
