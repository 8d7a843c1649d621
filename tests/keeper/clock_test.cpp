#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "keeper/bed.h"

// How servers age chat and idle calls, though their date is wrong or is set while they run.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Duration kDay = 24h;
constexpr Duration kYear = 365 * kDay;

void write_line(Bed& bed, Member& host, const std::string& text) {
  host.log.push_back({host.reign.term, bytes_of(">" + text), {}, text.size()});
  host.client.append(host.log.back());
  EXPECT_TRUE(bed.run_until([&] { return host.client.stored() == host.last(); }));
}

class WrongDate : public ::testing::Test {
 protected:
  void SetUp() override { stop_for(57 * kYear, kLongAgo); }

  void stop_for(Duration by_its_clock, Time disk = kNever) {
    bed.server().config().wall_clock += by_its_clock;
    bed.restart(0, disk);
    bed.run_for(10s);
  }
  void stop_and_state(Duration length) {
    bed.restart_after(0, length);
    bed.run_for(10s);
  }
  std::vector<Stop> stops() { return bed.server().server()->stops(); }
  void set_clock(Duration step) {
    bed.server().shift_date(bed.now, step);
    bed.run_for(1s);
  }
  void chat(const std::string& text) { write_line(bed, ada, text); }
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
  stop_and_state(20 * kDay);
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
  stop_and_state(31 * kDay);
  EXPECT_THAT(lines(), ElementsAre(">", ">"));
}

TEST_F(WrongDate, AFutureDateErasesNothingAfterASecondStart) {
  ASSERT_TRUE(ada.create());
  chat("before");
  stop_for(60 * kDay);
  stop_for(1s);
  set_clock(-60 * kDay);
  EXPECT_THAT(lines(), ElementsAre(">before"));
}

TEST_F(WrongDate, AFutureDateHidesNoChatFromAMemberWhoComesAtOnce) {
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

TEST_F(WrongDate, AFutureDateCancelsNoLaterStop) {
  stop_for(60 * kDay);
  set_clock(-60 * kDay);
  ASSERT_TRUE(ada.create());
  chat("private");
  stop_and_state(40 * kDay);
  EXPECT_THAT(lines(), ElementsAre(">"));
}

TEST_F(WrongDate, AFutureOneMakesNoCallIdleOnceItIsSet) {
  ASSERT_TRUE(ada.create());
  ada.is_up = false;
  stop_for(10 * kYear);
  bed.run_for(1h);
  stop_for(-10 * kYear + 2 * kDay);
  EXPECT_EQ(idle_days(), 0);
  bed.state_last_stop(0, 2 * kDay);
  EXPECT_EQ(idle_days(), 2);
}

TEST_F(WrongDate, TwoEarlyStopsLeaveACallAsIdleAsItWas) {
  ASSERT_TRUE(ada.create());
  ada.is_up = false;
  stop_and_state(200 * kDay);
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
  stop_and_state(60 * kDay);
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

// One line is stored, and its author has gone.
class ProvenTime : public WrongDate {
 protected:
  void SetUp() override {
    WrongDate::SetUp();
    ada.date_ahead = kToday;
    ASSERT_TRUE(ada.create());
    ASSERT_TRUE(ada.say("join", {Change::admit(bed.add(2).id()), Change::admit(bed.add(3).id())}));
    chat("before");
    ada.is_up = false;
  }
  void chat_again(const std::string& text) {
    ada.is_up = true;
    chat(text);
    ada.is_up = false;
  }
  std::string line_for(uint8_t person, Duration ahead = {}) {
    Member& reader = bed.add(person);
    reader.date_ahead = kToday + ahead;
    EXPECT_TRUE(reader.read());
    return reader.texts().at(2);
  }
  // The machine stays up, so its boot clock goes on.
  void stop_the_program_for(Duration length) {
    bed.server().stop();
    bed.run_for(length);
    stop_for({});
  }

  static constexpr Duration kToday = 57 * kYear;
};

TEST_F(ProvenTime, ADateThatIsAheadHidesNoChatFromTheOnlyMemberToCall) {
  stop_for(60 * kDay);
  EXPECT_EQ(line_for(2), ">before");
}

TEST_F(ProvenTime, ADateThatIsAheadErasesNothingAtAServerThatIsShortOfRoom) {
  stop_for(60 * kDay);
  bed.server().server()->set_short_of_room(true);
  bed.run_for(10min);
  EXPECT_EQ(bed.texts_on_disks(), 1);
}

TEST_F(ProvenTime, ADateThatIsAheadErasesNothingThoughAllCallersShareIt) {
  stop_for(60 * kDay);
  for (const uint8_t person : {2, 3}) EXPECT_EQ(line_for(person, 60 * kDay), ">before");
  bed.run_for(10min);
  EXPECT_EQ(bed.texts_on_disks(), 1);
}

TEST_F(ProvenTime, ADateThatIsAheadMakesNoCallIdle) {
  stop_for(200 * kDay);
  bed.run_for(10min);
  EXPECT_EQ(idle_days(), 0);
}

TEST_F(ProvenTime, ManySmallStepsOfTheDateEraseNothing) {
  for (int day = 0; day < 40; ++day) stop_for(kDay);
  EXPECT_EQ(line_for(2), ">before");
}

TEST_F(ProvenTime, AStopThatTheBootClockTimesCountsByItself) {
  stop_the_program_for(30 * kDay - 5min);
  EXPECT_EQ(line_for(2), ">before");
  stop_the_program_for(10min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
  EXPECT_EQ(idle_days(), 30);
  EXPECT_THAT(stops(), IsEmpty());
}

TEST_F(ProvenTime, AStopIsTimedThoughTheServerIsSlowToStart) {
  bed.server().stop();
  bed.run_for(31 * kDay);
  bed.server().config().wall_clock -= 5s;
  bed.server().config().wall_clock_read_at = bed.now - 5s;
  stop_for({});
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

TEST_F(ProvenTime, TheBootClockOfAMachineThatHasBeenUpForLongerCountsForNothing) {
  bed.server().config().wall_clock -= 200 * kDay;
  stop_the_program_for(200 * kDay);
  EXPECT_EQ(line_for(2), ">before");
  EXPECT_EQ(idle_days(), 0);
}

TEST_F(ProvenTime, AStatedStopErasesChatThoughNobodyCalls) {
  stop_for(60 * kDay);
  bed.run_for(10min);
  bed.state_last_stop(0, 60 * kDay);
  bed.run_for(1s);
  EXPECT_EQ(bed.texts_on_disks(), 0);
  EXPECT_EQ(idle_days(), 60);
}

TEST_F(ProvenTime, AStatedStopAgesNoLineThatWasWrittenAfterIt) {
  stop_for(60 * kDay);
  chat_again("after");
  bed.state_last_stop(0, 60 * kDay);
  EXPECT_EQ(idle_days(), 0);
  EXPECT_THAT(lines(), ElementsAre("join", ">", ">after"));
}

TEST_F(ProvenTime, AStopCanBeStatedAfterLaterOnesAndOutlastsARestart) {
  stop_for(20 * kDay);
  const uint32_t first = stops().back().id;
  chat_again("between");
  for (int reboot = 0; reboot < 20; ++reboot) stop_for(2min);
  bed.server().server()->state_stop(bed.now, first, 20 * kDay);
  bed.server().handle_timer(bed.now);
  bed.run_for(1s);
  stop_and_state(15 * kDay);
  EXPECT_THAT(lines(), ElementsAre("join", ">", ">between"));
}

TEST_F(ProvenTime, StatingAStopAgainReplacesItsLength) {
  stop_and_state(20 * kDay);
  bed.state_last_stop(0, 20 * kDay);
  EXPECT_EQ(idle_days(), 20);
  bed.state_last_stop(0, 2 * kDay);
  EXPECT_EQ(idle_days(), 2);
}

TEST_F(ProvenTime, ALeapOfTheDateCancelsNoLaterStop) {
  stop_for(60 * kDay);
  bed.run_for(10min);
  chat_again("meanwhile");
  stop_and_state(40 * kDay);
  EXPECT_THAT(lines(), ElementsAre("join", ">", ">"));
}

TEST_F(ProvenTime, ALeapThatIsPutRightBetweenRunsCancelsNoLaterStop) {
  stop_for(60 * kDay);
  bed.run_for(10min);
  stop_for(-60 * kDay);
  stop_and_state(40 * kDay);
  EXPECT_EQ(line_for(2), ">");
}

TEST_F(ProvenTime, TheLengthThatAStopSeemsToHaveFollowsTheSettingOfTheClock) {
  stop_for(-kYear);
  EXPECT_EQ(stops().back().seems, Duration{});
  set_clock(kYear + 3 * kDay);
  EXPECT_EQ(stops().back().seems / kDay, 3);
  EXPECT_EQ(idle_days(), 0);
}

TEST(ProvenTimeAtThree, TwoServersWithOneWrongDateEraseNothing) {
  Bed bed{3, 1, {.chat_days = 30}};
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  write_line(bed, ada, "fresh");
  for (const size_t server : {0, 1}) {
    bed.server(server).config().wall_clock += 60 * kDay;
    bed.restart(server);
    bed.run_for(10s);
  }
  bed.run_for(10min);
  EXPECT_EQ(bed.texts_on_disks(), 3);
}

TEST(ProvenTimeAtThree, AStatedStopAgesNoLineThatWasCopiedAfterIt) {
  Bed bed{3, 1, {.chat_days = 1}};
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  bed.run_for(1s);
  bed.server(0).lose_power();
  write_line(bed, ada, "during the stop");
  ada.is_up = false;
  bed.run_for(2h);
  bed.server(0).config().wall_clock += 21h;
  bed.restart(0);
  bed.run_for(10s);
  ASSERT_EQ(bed.texts_on_disks(), 3);
  bed.state_last_stop(0, 23h);
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), 3);
  EXPECT_EQ(bed.server(0).server()->listing_after(bed.now, {}).value_or(Listing{}).idle / 1h, 2);
}

// Server 0 is off for two hours of a line's one day, while the other two go on.
class RebootOfOne : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    bed.run_for(10s);
    write_line(bed, ada, "before the stop");
    ada.is_up = false;
    bed.run_for(1min);
    bed.server(0).lose_power();
    bed.run_for(2h);
  }
  // Its boot clock begins anew, which to the server is the same as a date that has moved apart.
  void reboot() {
    bed.server(0).config().wall_clock += 60 * kDay;
    bed.restart(0);
    bed.run_for(10s);
  }
  std::optional<Duration> lasted() { return bed.server(0).server()->stops().back().lasted; }

  Bed bed{3, 1, {.chat_days = 1}};
  Member& ada = bed.add(1);
};

TEST_F(RebootOfOne, IsTimedByAPartnerThatKeptRunning) {
  reboot();
  EXPECT_GE(lasted(), 2h - 2s);
  EXPECT_LE(lasted(), 2h + 1min);
  EXPECT_EQ(bed.server(0).server()->listing_after(bed.now, {}).value_or(Listing{}).idle / 1h, 2);
  EXPECT_EQ(bed.texts_on_disks(), 3);
}

TEST_F(RebootOfOne, IsNotTimedByPartnersThatRestartedMeanwhile) {
  for (const size_t server : {1, 2}) bed.restart(server);
  bed.run_for(10min);
  reboot();
  EXPECT_EQ(lasted(), std::nullopt);
}

TEST_F(RebootOfOne, KeepsTheLengthThatTheOperatorHasStated) {
  bed.restart_after(0, 1h);
  bed.run_for(10s);
  EXPECT_EQ(lasted(), 1h);
}

// These are expected to fail. journal/bugs/a-rebooted-server-serves-expired-chat.md says why.
TEST(KnownIssueOfErasure, ALoneServerErasesChatThatExpiredDuringAStopThatNobodyStates) {
  Bed bed{1, 1, {.chat_days = 1}};
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  write_line(bed, ada, "old");
  bed.server().config().wall_clock += 60 * kDay;
  bed.restart();
  bed.run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(bed.texts_on_disks(), 0), "texts_on_disks");
}

TEST(KnownIssueOfErasure, AServerThatWasFilledBeforeAStopWasStatedErasesWithItsPartners) {
  Bed bed{3, 1, {.chat_days = 1}};
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  write_line(bed, ada, "old");
  for (const size_t server : {0, 1, 2}) {
    bed.server(server).config().wall_clock += 60 * kDay;
    bed.restart(server, server == 0 ? kLongAgo : kNever);
  }
  ASSERT_TRUE(bed.run_until([&] { return bed.serves(0); }));
  for (const size_t server : {1, 2}) bed.state_last_stop(server, 60 * kDay);
  bed.run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(bed.texts_on_disks(), 0), "texts_on_disks");
}

TEST(KnownIssueOfErasure, AServerThatMissedADeletionSendsNoDeletedText) {
  constexpr size_t kLength = 800;
  Bed bed{3};
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  write_line(bed, ada, std::string(kLength, 'x'));
  bed.run_for(1s);
  for (const Address& other : {ada.address, Bed::address_of(1), Bed::address_of(2)})
    bed.set_cut(Bed::address_of(0), other);
  ASSERT_TRUE(ada.say("deletes", {ada.endorsed(Change::deletion())}));
  bed.run_for(10s);
  Member& reader = bed.add(1);
  for (const size_t sound : {1, 2}) bed.set_cut(reader.address, Bed::address_of(sound));
  size_t longest = 0;
  bed.tap = [&](const Address& /*from*/, const Address& to, Bytes& datagram) {
    if (to == reader.address) longest = std::max(longest, datagram.size());
    return true;
  };
  reader.client.read(0);
  bed.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest, kLength), "longest");
}

TEST(Calendar, AMessageThatWaitedMakesNoStopSeemLonger) {
  Calendar calendar;
  calendar.start(kYear, 1h, 0, 1);
  calendar.advance(5h);  // all of it paused, with the message in its socket
  calendar.hear_partner(1, 7, 1h, 5h);
  calendar.start(kYear + 8h, 0h, 1, 2);
  EXPECT_TRUE(calendar.hear_partner(1, 7, 9h, 0s));
  EXPECT_EQ(calendar.stops().back().lasted, 3h);
  EXPECT_EQ(calendar.age_of(calendar.now(), 1), 3h);
}

TEST(Calendar, YearsOfStatedStopsMakeNoRowOlderAndFewMuchYounger) {
  constexpr uint32_t kStops = 2000;
  Calendar calendar;
  calendar.start({}, {}, 0, 1);
  const Duration stamp = calendar.now();
  for (uint32_t stop = 1; stop <= kStops; ++stop) {
    calendar.start(stop * kDay, {}, stop, stop);
    calendar.state_stop(stop, kDay);
  }
  for (RowId row = 1; row <= kStops; ++row) {
    const int64_t days = kStops + 1 - static_cast<int64_t>(row);
    ASSERT_LE(calendar.age_of(stamp, row) / kDay, days) << row;
    ASSERT_GE(calendar.age_of(stamp, row) / kDay, days / 2) << row;
  }
}

// That release counted a true stop of 5 days, then a leap of 60 that was put right, and last a stop
// of 40 days that it still doubted.
TEST(Calendar, TakesFromStore3OnlyTheTimeThatItBelieved) {
  const Duration start = 30 * kYear;
  const Duration none{};
  const auto stop = [](Duration ended, Duration length, Duration disproved) {
    return std::tuple(ended, length, disproved);
  };
  const Bytes stored = std::apply(
      [&](auto... stops) {
        return encode(start + 105 * kDay, std::optional(kYear), none, 40 * kDay, none, none, none,
                      uint32_t{3}, stops..., uint32_t{0});
      },
      std::tuple_cat(stop(start + 5 * kDay, 5 * kDay, none),
                     stop(start + 65 * kDay, 60 * kDay, 60 * kDay),
                     stop(start + 105 * kDay, 40 * kDay, none)));
  Calendar calendar = decode<Calendar>(stored).value_or(Calendar{});
  calendar.start(kYear, {}, 100, 1);
  EXPECT_EQ(calendar.age_of(start, 1), 5 * kDay);
  EXPECT_EQ(calendar.age_of(start + 65 * kDay, 100), none);
  EXPECT_EQ(calendar.age_of(calendar.ago(7 * kDay), 101), 7 * kDay)
      << "a line that is copied later";
}

}  // namespace
}  // namespace lanternhall::keeper::testing
