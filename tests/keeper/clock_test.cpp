#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "keeper/bed.h"

// Servers whose date is wrong, or is set while they run.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

constexpr Duration kDay = 24h;
constexpr Duration kYear = 365 * kDay;

class WrongDate : public ::testing::Test {
 protected:
  void SetUp() override { stop_for(57 * kYear, kLongAgo); }

  void stop_for(Duration by_its_clock, Time disk = kNever) {
    bed.server().config().wall_clock += by_its_clock;
    bed.restart(0, disk);
    bed.run_for(10s);
  }
  void set_clock(Duration step) {
    bed.server().shift_date(bed.now, step);
    bed.run_for(1s);
  }
  void chat(const std::string& text) {
    ada.log.push_back({ada.reign.term, bytes_of(">" + text), {}, text.size()});
    ada.client.append(ada.log.back());
    EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == ada.last(); }));
  }
  // Once the server has had time to erase whatever it would.
  Texts lines() {
    bed.run_for(3min);
    Member& reader = bed.add(1);
    EXPECT_TRUE(reader.read());
    Texts all = reader.texts();
    std::erase(all, "first");
    return all;
  }
  int64_t idle_days() {
    return bed.server().server()->listing_after(bed.now, {}).value_or(Listing{}).idle / kDay;
  }

  Bed bed{1, 1, {.chat_days = 30}};
  Member& ada = bed.add(1);
};

TEST_F(WrongDate, AnOldOneThatIsSetAfterTheStartAgesNothing) {
  stop_for(-kYear, kLongAgo);
  ASSERT_TRUE(ada.create());
  chat("before");
  set_clock(kYear);
  chat("after");
  stop_for(1min);
  EXPECT_THAT(lines(), ElementsAre(">before", ">after"));
  EXPECT_EQ(idle_days(), 0);
}

TEST_F(WrongDate, AnOldOneThatIsSetBetweenTwoRunsAgesNothing) {
  ASSERT_TRUE(ada.create());
  chat("before");
  stop_for(20 * kDay);
  stop_for(-kYear);
  chat("meanwhile");
  stop_for(kYear);
  EXPECT_THAT(lines(), ElementsAre(">before", ">meanwhile"));
  EXPECT_EQ(idle_days(), 0);
}

TEST_F(WrongDate, AFutureOneThatIsSetSoonAfterTheStartErasesNothing) {
  ASSERT_TRUE(ada.create());
  chat("before");
  stop_for(10 * kYear);
  chat("meanwhile");
  set_clock(-10 * kYear);
  EXPECT_THAT(lines(), ElementsAre(">before", ">meanwhile"));
  stop_for(31 * kDay);
  EXPECT_THAT(lines(), ElementsAre(">", ">"));
}

TEST_F(WrongDate, NorDoesItAfterASecondStart) {
  ASSERT_TRUE(ada.create());
  chat("before");
  stop_for(60 * kDay);
  stop_for(1s);
  set_clock(-60 * kDay);
  EXPECT_THAT(lines(), ElementsAre(">before"));
}

TEST_F(WrongDate, NorDoesItHideChatFromAMemberWhoComesAtOnce) {
  ASSERT_TRUE(ada.create());
  chat("before");
  bed.server().config().wall_clock += 60 * kDay;
  bed.restart();
  Member& reader = bed.add(1);
  reader.client.read(0);
  bed.run_for(10s);
  set_clock(-60 * kDay);
  bed.run_for(10s);
  EXPECT_THAT(reader.texts(), ElementsAre("first", ">before"));
}

TEST_F(WrongDate, NorDoesItCancelALaterStop) {
  stop_for(60 * kDay);
  set_clock(-60 * kDay);
  ASSERT_TRUE(ada.create());
  chat("private");
  stop_for(40 * kDay);
  EXPECT_THAT(lines(), ElementsAre(">"));
}

TEST_F(WrongDate, AFutureOneMakesNoCallIdleOnceItIsSet) {
  ASSERT_TRUE(ada.create());
  ada.is_up = false;
  stop_for(10 * kYear);
  bed.run_for(1h);
  stop_for(-10 * kYear + 2 * kDay);
  EXPECT_EQ(idle_days(), 2);
}

TEST_F(WrongDate, TwoEarlyStopsLeaveACallAsIdleAsItWas) {
  ASSERT_TRUE(ada.create());
  ada.is_up = false;
  stop_for(200 * kDay);
  stop_for(0s);
  bed.run_for(3min);
  EXPECT_EQ(idle_days(), 200);
}

TEST_F(WrongDate, ALeapWhileItRunsErasesNothing) {
  ASSERT_TRUE(ada.create());
  chat("before");
  set_clock(10 * kYear);
  stop_for(1min);
  EXPECT_THAT(lines(), ElementsAre(">before"));
}

TEST_F(WrongDate, ChatStillExpiresAfterAFutureOne) {
  stop_for(10 * kYear, kLongAgo);
  stop_for(-10 * kYear);
  ASSERT_TRUE(ada.create());
  chat("private");
  ada.is_up = false;
  stop_for(60 * kDay);
  EXPECT_EQ(idle_days(), 60);
  Member& reader = bed.add(1);
  ASSERT_TRUE(reader.read());
  EXPECT_EQ(reader.texts().back(), ">");
}

TEST_F(WrongDate, AnEmptyServerWithAnOldOneRevivesNoHost) {
  ASSERT_TRUE(ada.create());
  ada.is_up = false;
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host());
  ASSERT_TRUE(bo.say("second"));
  bo.is_up = false;
  stop_for(-kYear, kLongAgo);
  ada.is_up = true;
  EXPECT_FALSE(ada.say("second too"));
}

TEST_F(WrongDate, ThatLossCostsTheSeatsOnceAndTheNextIsNoticed) {
  ASSERT_TRUE(ada.create());
  ClientConfig absent = bed.config_of(1);
  absent.receipt = ada.client.receipt();
  stop_for(-kYear, kLongAgo);
  ASSERT_TRUE(ada.reopen({Change::promote(ada.id())}));
  stop_for(1min);
  ASSERT_TRUE(bed.add(absent).look());
  const Time backup = bed.now;
  EXPECT_TRUE(ada.say("more"));
  stop_for(1min, backup);
  EXPECT_FALSE(ada.say("in its place"));
}

TEST_F(WrongDate, TwoRunsFromOneBackupAreNotTakenForEachOther) {
  ASSERT_TRUE(ada.create());
  const Time backup = bed.now;
  stop_for(-kYear);
  ASSERT_TRUE(ada.say("lost"));
  ada.is_up = false;
  stop_for({}, backup);
  Member& other = bed.add(bed.config_of(9, 1));
  ASSERT_TRUE(other.create());
  ada.is_up = true;
  bed.run_for(10s);
  EXPECT_EQ(bed.counters().times_forgotten, 1);
}

// The members' clocks are right, unless a test says otherwise.
class Leap : public WrongDate {
 protected:
  void SetUp() override {
    WrongDate::SetUp();
    ada.date_ahead = today;
    ASSERT_TRUE(ada.create());
    ASSERT_TRUE(ada.say("join", {Change::admit(bed.add(2).id()), Change::admit(bed.add(3).id())}));
    chat("before");
  }
  Member& call(uint8_t person, Duration ahead = {}) {
    Member& member = bed.add(person);
    member.date_ahead = today + ahead;
    EXPECT_TRUE(member.look());
    return member;
  }
  std::string line_for(uint8_t person, Duration ahead = {}) {
    Member& reader = call(person, ahead);
    EXPECT_TRUE(reader.read());
    return reader.texts().at(2);
  }

  Duration today = 57 * kYear;
};

TEST_F(Leap, ThatIsSetLateErasesNothing) {
  stop_for(60 * kDay);
  bed.run_for(10min);
  EXPECT_TRUE(bed.server().server()->doubts_date());
  set_clock(-60 * kDay);
  EXPECT_EQ(line_for(2), ">before");
}

TEST_F(Leap, NorDoesOneThatNobodyIsThereToDispute) {
  ada.is_up = false;
  for (int run = 0; run < 2; ++run) {
    stop_for(60 * kDay);
    bed.run_for(1h);
    EXPECT_FALSE(bed.server().server()->doubts_date());
  }
  set_clock(-120 * kDay);
  EXPECT_EQ(line_for(2), ">before");
}

TEST_F(Leap, NorDoesOneThatAMemberOnTheSameMachineShares) {
  stop_for(60 * kDay);
  call(2, 60 * kDay);
  call(3);
  bed.run_for(10min);
  EXPECT_EQ(bed.texts_on_disks(), 1);
}

TEST_F(Leap, HidesNoChatFromAMemberWhoComesLater) {
  stop_for(60 * kDay);
  EXPECT_EQ(line_for(2), ">before");
  bed.run_for(10min);
  EXPECT_EQ(line_for(3), ">before");
}

// In the other story the server was off for that long, and so was the member's clock.
TEST_F(Leap, KnownIssueHidesNoChatFromTheOnlyMemberToCall) {
  ada.is_up = false;
  stop_for(60 * kDay);
  const std::string line = line_for(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(line, ">before"), "before");
}

TEST_F(Leap, KnownIssueErasesNothingAtAServerThatIsShortOfRoom) {
  ada.is_up = false;
  stop_for(60 * kDay);
  bed.server().server()->set_short_of_room(true);
  bed.run_for(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(bed.texts_on_disks(), 1), "texts_on_disks");
}

TEST_F(Leap, ThatIsNeverSetKeepsNoChatBeyondItsDays) {
  stop_for(10 * kYear);
  chat("meanwhile");
  ada.is_up = false;
  for (int day = 0; day < 29; ++day) stop_for(kDay);
  EXPECT_EQ(bed.texts_on_disks(), 2);
  for (int day = 0; day < 2; ++day) stop_for(kDay);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

TEST_F(Leap, BackAfterATrueStopAgesNothingOnceItIsPutRight) {
  ada.is_up = false;
  stop_for(60 * kDay);
  today += 60 * kDay;
  bed.run_for(10min);
  stop_for(-60 * kDay);
  ada.date_ahead = today;
  ada.is_up = true;
  chat("fresh");
  stop_for(60 * kDay);
  bed.run_for(5min);
  Member& reader = call(2);
  ASSERT_TRUE(reader.read());
  EXPECT_EQ(reader.texts().back(), ">fresh");
}

TEST_F(Leap, ThatCallersDisputedCancelsNoLaterStop) {
  stop_for(60 * kDay);
  bed.run_for(10min);
  set_clock(-60 * kDay);
  stop_for(40 * kDay);
  EXPECT_EQ(line_for(2, 40 * kDay), ">");
}

// The disk does not say which stop was disputed, so the latest is doubted, or taken for a repair.
TEST_F(Leap, KnownIssueThatOutlastsItsRunCancelsNoLaterStop) {
  stop_for(60 * kDay);
  bed.run_for(10min);
  chat("meanwhile");
  ada.date_ahead = today += 40 * kDay;
  stop_for(40 * kDay);
  Member& reader = call(2);
  ASSERT_TRUE(reader.read());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reader.texts().back(), ">"), "meanwhile");
}

TEST_F(Leap, KnownIssueThatIsSetBetweenRunsCancelsNoLaterStop) {
  stop_for(60 * kDay);
  bed.run_for(10min);
  stop_for(-60 * kDay);
  ada.date_ahead = today += 40 * kDay;
  stop_for(40 * kDay);
  const std::string line = line_for(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(line, ">"), "before");
}

TEST_F(Leap, OfADayLeavesTheRestOfATrueStopToCount) {
  ada.date_ahead = today += 60 * kDay;
  stop_for(61 * kDay);
  EXPECT_EQ(line_for(2), ">");
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

TEST_F(Leap, OfAServerThatWasAlreadyADayAheadHidesNothing) {
  ada.date_ahead = today -= kDay;
  stop_for(60 * kDay);
  EXPECT_EQ(line_for(2), ">before");
}

TEST_F(Leap, ATrueStopCountsWholeThoughItsFirstCallerIsSlow) {
  ada.is_up = false;
  today += 40 * kDay;
  stop_for(40 * kDay);
  call(2, -20 * kDay);
  bed.run_for(5s);
  for (const uint8_t person : {3, 4, 5}) call(person);
  bed.run_for(6min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

TEST_F(Leap, ATrueStopCountsOnceAMemberBearsItOut) {
  stop_for(60 * kDay);  // Ada's clock has stood still
  today += 60 * kDay;
  EXPECT_EQ(line_for(2, -10h), ">");
  call(3, -50 * kYear);
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
