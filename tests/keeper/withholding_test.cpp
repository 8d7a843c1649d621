#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "keeper/bed.h"

// The text of chat, which servers withhold from later meetings' newcomers, delete and let expire.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

class Withholding : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(ada.create()); }

  void chat(Member& host, const std::string& text) {
    host.log.push_back({host.reign.term, bytes_of(">" + text), {}, text.size()});
    host.client.append(host.log.back());
    EXPECT_TRUE(bed.run_until([&] { return host.client.stored() == host.last(); }));
  }

  // All that a new run of that person can get.
  Texts lines_for(uint8_t person) {
    Member& reader = bed.add(person);
    reader.client.read_whole_log();
    EXPECT_TRUE(reader.read());
    Texts lines = reader.texts();
    std::erase_if(lines, [](const std::string& text) { return !text.starts_with('>'); });
    return lines;
  }

  Bed bed{GetParam(), 1, {.record_bytes = 200'000, .chat_days = 1}};
  Member& ada = bed.add(1);
};

// These two are expected to fail. journal/a-proof-of-a-grant-for-servers.md says why.
TEST_P(Withholding, InACallThatDemandsGrantsAFormerMemberWithoutOneGetsNoLaterText) {
  const MemberId bo = bed.add(2).id();
  ASSERT_TRUE(ada.say("demand", {ada.endorsed({Change::Kind::kDemandGrants})}));
  ASSERT_TRUE(ada.say("visit", {Change::admit(bo), Change::leave(bo)}));
  chat(ada, "since then");
  const Texts lines = lines_for(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(lines, ElementsAre(">")), "lines");
}

TEST_P(Withholding, InACallThatDemandsGrantsAStrangerWithoutOneGetsNoEntry) {
  ASSERT_TRUE(ada.say("demand", {ada.endorsed({Change::Kind::kDemandGrants})}));
  chat(ada, "a line");
  const Texts lines = lines_for(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(lines, ElementsAre()), "lines");
}

TEST_P(Withholding, EachReaderGetsTextOnlyFromItsFirstMeetingOn) {
  chat(ada, "one");
  ASSERT_TRUE(ada.say("join", {Change::admit(bed.add(2).id())}));
  ASSERT_TRUE(ada.say("mark", {Change::meeting()}));
  chat(ada, "two");
  ASSERT_TRUE(ada.say("join", {Change::admit(bed.add(3).id()), Change::admit(bed.add(2).id())}));
  ASSERT_TRUE(ada.say("mark", {Change::meeting()}));
  chat(ada, "three");
  EXPECT_THAT(lines_for(2), ElementsAre(">one", ">two", ">three"));
  EXPECT_THAT(lines_for(3), ElementsAre(">", ">two", ">three"));
  EXPECT_THAT(lines_for(4), ElementsAre(">", ">", ">")) << "no host has admitted it";
}

TEST_P(Withholding, AGuestRecallsNobodyToMoreThanItMayReadItself) {
  chat(ada, "one");
  Member& bo = bed.add(2);
  ASSERT_TRUE(ada.say("mark", {Change::meeting(), Change::admit(bo.id())}));
  chat(ada, "two");
  ASSERT_TRUE(ada.say("mark", {Change::meeting()}));
  ada.client.resign();
  const auto recall_by = [&](Member& host) {
    EXPECT_TRUE(host.host() && host.say("first") && host.client.view().wants_recalls);
    host.client.recall(std::vector{host.endorsed(Change::recall(bed.add(3).id(), 0)),
                                   host.endorsed(Change::recall(kNobody, 0))});
    EXPECT_TRUE(host.say("next") && !host.client.view().wants_recalls);
    host.client.resign();
    return lines_for(3);
  };
  EXPECT_THAT(recall_by(bo), ElementsAre(">", ">two"));
  EXPECT_THAT(recall_by(ada), ElementsAre(">one", ">two"));
}

TEST_P(Withholding, AStrangerGetsNoEarlierTextByHosting) {
  chat(ada, "secret");
  ada.is_up = false;
  bed.run_for(3s);
  Member& stranger = bed.add(2);
  ASSERT_TRUE(stranger.host());
  EXPECT_THAT(lines_for(2), ElementsAre(">"));
  ASSERT_TRUE(stranger.say("join", {Change::admit(stranger.id())}));
  EXPECT_THAT(lines_for(2), ElementsAre(">"));
  EXPECT_THAT(lines_for(1), ElementsAre(">secret"));
}

TEST_P(Withholding, OnlyAModeratorDeletesAndThatMakesRoomOnDisk) {
  while (!ada.client.view().full) chat(ada, std::string(500, '.'));
  const size_t written = bed.texts_on_disks();
  ASSERT_TRUE(ada.say("unsigned", {Change::deletion()}));
  bed.run_for(3min);
  EXPECT_GE(bed.texts_on_disks(), written);

  ASSERT_TRUE(ada.say("signed", {ada.endorsed(Change::deletion())}));
  EXPECT_THAT(lines_for(1), ::testing::Each(">"));
  bed.restart();
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
  EXPECT_FALSE(ada.client.view().full);
  chat(ada, "again");
  EXPECT_EQ(lines_for(1).back(), ">again");
}

TEST_P(Withholding, DeletionReachesALogThatBeginsFarOnAndTheShorterOneThatReplacesIt) {
  for (const Position start : {Position{1} << 40, Position{1}}) {
    ASSERT_TRUE(ada.win(Purpose::kReopen));
    ada.start = start;
    ada.log.clear();
    ada.client.open({{Change::link(bed.suite, kFirstSecret), Change::promote(ada.id())},
                     true,
                     Snapshot{{1, start}, bytes_of("state")}});
    chat(ada, "rude");
    ASSERT_TRUE(ada.say("signed", {ada.endorsed(Change::deletion())}));
    bed.run_for(3min);
    EXPECT_EQ(bed.texts_on_disks(), 0) << start;
  }
}

TEST_P(Withholding, TextExpiresButTheCallStays) {
  const auto stop_for = [&](Duration time) {
    for (size_t server = 0; server < GetParam(); ++server) bed.restart_after(server, time);
    bed.run_for(10s);
  };
  EXPECT_EQ(ada.client.view().chat_days, 1);
  chat(ada, "old");
  stop_for(23h);
  chat(ada, "new");
  EXPECT_THAT(lines_for(1), ElementsAre(">old", ">new"));
  stop_for(2h);
  EXPECT_THAT(lines_for(1), ElementsAre(">", ">new"));
  EXPECT_EQ(bed.texts_on_disks(), GetParam());
  if (GetParam() == 1) return;
  bed.restart(0, kLongAgo);
  bed.run_for(10s);
  EXPECT_TRUE(bed.serves(0)) << "a chain is copied without its erased text";
  EXPECT_EQ(bed.texts_on_disks(), GetParam());
}

TEST_P(Withholding, DeletionReachesTheBranchThatAReopeningAbandoned) {
  chat(ada, "rude");
  ASSERT_TRUE(ada.reopen({Change::promote(ada.id())}));
  ASSERT_TRUE(ada.say("signed", {ada.endorsed(Change::deletion())}));
  chat(ada, "polite");
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), GetParam());
}

TEST_P(Withholding, EachDeletionMakesRoomHoweverShortTheLines) {
  for (int round = 0; round < 6; ++round) {
    while (!ada.client.view().full) chat(ada, "x");
    ASSERT_TRUE(ada.say("signed", {ada.endorsed(Change::deletion())}));
    bed.run_for(2min);
    ASSERT_FALSE(ada.client.view().full) << round;
  }
}

TEST_P(Withholding, ExpiryMakesRoomThoughTheServersRestartAtOnce) {
  while (!ada.client.view().full) chat(ada, std::string(500, '.'));
  bed.run_for(3min);
  for (const Duration stop : {24h, 0h}) {
    for (size_t server = 0; server < GetParam(); ++server) bed.restart_after(server, stop);
    bed.run_for(10s);
  }
  EXPECT_EQ(bed.texts_on_disks(), 0);
  EXPECT_FALSE(ada.client.view().full);
}

TEST_P(Withholding, MeetingsAloneFillNoRecord) {
  Member& early = bed.add(1);
  for (uint8_t meeting = 0; meeting < 30; ++meeting) {
    ASSERT_TRUE(ada.say("mark", {Change::meeting()}));
    ada.client.offer({{ada.reign.term, ada.last()}, Bytes(30'000, meeting)});
    bed.run_for(5s);
    if (meeting > 0) continue;
    early.client.read(0);
    ASSERT_TRUE(bed.run_until([&] { return bed.counters().pages_read > 0; }));
    bed.run_for(bed.delay + 1ms);
    early.is_up = false;  // half way through that snapshot
  }
  EXPECT_FALSE(ada.client.view().full);
  bed.restart(0, GetParam() == 1 ? kNever : kLongAgo);
  bed.run_for(10s);
  EXPECT_LT(bed.counters().journal_bytes, 160'000);
  if (GetParam() > 1) bed.server(1).stop();
  chat(ada, "hello");
  EXPECT_THAT(lines_for(1), ElementsAre(">hello"));
  early.is_up = true;
  ASSERT_TRUE(bed.run_until([&] { return !early.client.is_reading(); }));
  EXPECT_EQ(early.snapshot.value_or(Snapshot{}).bytes, Bytes(30'000, 29));
}

INSTANTIATE_TEST_SUITE_P(Servers, Withholding, ::testing::Values(1, 3));

class WithholdingAtThree : public Withholding {
 protected:
  // Ada and the first server, from the other two.
  void cut_off_one_site() {
    for (const size_t far : {1, 2}) {
      for (const Address& near : {ada.address, Bed::address_of(0)})
        bed.set_cut(near, Bed::address_of(far));
    }
  }
};

TEST_P(WithholdingAtThree, ADeletionThatWasNeverCommittedErasesNothing) {
  Member& bo = bed.add(2);
  ASSERT_TRUE(ada.say("join", {Change::admit(bo.id())}));
  chat(ada, "minute");
  bed.run_for(1s);
  cut_off_one_site();
  ASSERT_FALSE(ada.say("signed", {ada.endorsed(Change::deletion())}));
  ada.is_up = false;
  bed.set_cut(bo.address, Bed::address_of(0));
  ASSERT_TRUE(bo.host());
  ASSERT_TRUE(bo.say("we go on"));
  bed.run_for(3min);
  bed.heal();
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), 3);
}

TEST_P(WithholdingAtThree, AServerThatMissedADeletionIsNotBelieved) {
  Member& bo = bed.add(2);
  ASSERT_TRUE(ada.say("join", {Change::admit(bo.id())}));
  ASSERT_TRUE(bo.look());
  bo.is_up = false;
  chat(ada, "secret");
  bed.run_for(1s);
  for (const Address& other : {ada.address, Bed::address_of(1), Bed::address_of(2)})
    bed.set_cut(Bed::address_of(0), other);
  ASSERT_TRUE(ada.say("signed", {ada.endorsed(Change::deletion())}));
  bo.is_up = true;
  bo.client.read(0);
  for (const bool is_cut : {true, false}) {
    for (const size_t sound : {1, 2}) bed.set_cut(bo.address, Bed::address_of(sound), is_cut);
    EXPECT_FALSE(bed.run_until([&] { return std::ranges::count(bo.texts(), ">secret") > 0; }));
  }
  EXPECT_THAT(bo.texts(), ElementsAre("first", "join", ">", "signed"));
}

TEST_P(WithholdingAtThree, AServerWhoseDateStaysAheadNeitherErasesNorHidesChat) {
  chat(ada, "fresh");
  bed.server(0).config().wall_clock += 60 * 24h;
  bed.restart(0);
  bed.run_for(10min);
  EXPECT_EQ(bed.texts_on_disks(), 3);
  EXPECT_THAT(lines_for(1), ElementsAre(">fresh"));
  for (const size_t server : {1, 2}) {
    bed.server(server).config().wall_clock += 60 * 24h;
    bed.restart(server);
    bed.run_for(10min);
  }
  EXPECT_EQ(bed.texts_on_disks(), 3);
  for (const size_t server : {0, 1, 2}) bed.state_last_stop(server, 60 * 24h);
  bed.run_for(1s);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

// It cannot know how long the stop was, and to erase late is the safe side.
TEST_P(WithholdingAtThree, AServerThatIsFilledJustAfterALongStopErasesLateUnlessItIsFilledAgain) {
  chat(ada, "old");
  for (const size_t server : {0, 1, 2}) {
    bed.server(server).config().wall_clock += 60 * 24h;
    bed.restart(server, server == 0 ? kLongAgo : kNever);
  }
  ASSERT_TRUE(bed.run_until([&] { return bed.serves(0); }));
  bed.run_for(70s);
  for (const size_t server : {1, 2}) bed.state_last_stop(server, 60 * 24h);
  bed.run_for(5min);
  EXPECT_EQ(bed.texts_on_disks(), 1);
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(bed.run_until([&] { return bed.serves(0); }));
  bed.run_for(5min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

TEST_P(WithholdingAtThree, AServerThatIsFilledCountsTheStopsThatItsPartnersHadBeenTold) {
  chat(ada, "old");
  for (const size_t server : {0, 1, 2}) {
    bed.server(server).config().wall_clock += 60 * 24h;
    bed.restart(server, server == 0 ? kLongAgo : kNever);
  }
  ASSERT_TRUE(bed.run_until([&] { return bed.serves(0); }));
  bed.run_for(5min);
  EXPECT_EQ(bed.texts_on_disks(), 3);
  for (const size_t server : {1, 2}) bed.state_last_stop(server, 23h);
  bed.restart(0, kLongAgo);
  bed.run_for(50min);
  EXPECT_EQ(bed.texts_on_disks(), 3);
  bed.run_for(10min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

// One server alone has the second snapshot, and the beginning of a third from the next host.
TEST_P(WithholdingAtThree, ASnapshotThatWasNeverCommittedSpendsNoEarlierOne) {
  ada.client.offer({{ada.reign.term, 1}, Bytes(100, 1)});
  bed.run_for(1s);
  cut_off_one_site();
  ada.client.offer({{ada.reign.term, 1}, Bytes(100, 2)});
  bed.run_for(100ms);
  ada.is_up = false;
  Member& bo = bed.add(2);
  bed.set_cut(bo.address, Bed::address_of(2));
  ASSERT_TRUE(bo.win());
  bed.set_cut(bo.address, Bed::address_of(1));
  bo.lead();
  bo.client.offer({{ada.reign.term, 1}, Bytes(2000, 3)});
  bed.run_for(200ms);
  bo.is_up = false;
  Member& cy = bed.add(3);
  bed.set_cut(cy.address, Bed::address_of(0));
  ASSERT_TRUE(cy.host() && cy.say("goes on"));
  bed.heal();
  bed.run_for(5s);
  bed.server(1).stop();
  Member& newcomer = bed.add(4);
  ASSERT_TRUE(newcomer.read());
  EXPECT_EQ(newcomer.snapshot.value_or(Snapshot{}).bytes, Bytes(100, 1));
}

TEST_P(WithholdingAtThree, AServerThatWasAwayErasesThoughAnElectionCameToNothing) {
  chat(ada, "rude");
  bed.run_for(1s);
  bed.server(0).stop();
  ASSERT_TRUE(ada.say("signed", {ada.endorsed(Change::deletion())}));
  ada.is_up = false;
  Member& candidate = bed.add(1);
  ASSERT_TRUE(candidate.win());
  candidate.is_up = false;
  bed.run_for(3min);
  bed.restart(0);
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

TEST_P(WithholdingAtThree, AServerWithAWrongDateHandsAPartnerAllItsChat) {
  bed.server(2).stop();
  chat(ada, "minute");
  bed.server(0).config().wall_clock += 60 * 24h;
  bed.restart(0);
  bed.set_cut(Bed::address_of(1), Bed::address_of(2));
  ada.is_up = false;
  bed.restart(2);
  bed.run_for(4s);
  bed.server(0).shift_date(bed.now, -60 * 24h);
  bed.heal();
  bed.run_for(3min);
  EXPECT_EQ(bed.texts_on_disks(), 3);
}

TEST_P(WithholdingAtThree, ARefilledServerStoresALongOpeningOnce) {
  for (int n = 0; n < 100; ++n) chat(ada, std::string(500, '.'));
  ASSERT_TRUE(ada.reopen({Change::promote(ada.id())}));
  bed.run_for(1s);
  bed.restart(0, kLongAgo);
  bed.run_for(10s);
  EXPECT_LT(bed.counters().journal_bytes, 100 * 700);
}

TEST_P(WithholdingAtThree, ARefilledServerCountsTheDaysFromWhenEachLineWasWritten) {
  Member& other = bed.add(bed.config_of(9, 1));
  ASSERT_TRUE(other.create());
  for (const char* text : {"old", "new"}) {
    for (Member* host : {&ada, &other}) chat(*host, text);
    for (size_t server = 0; server < kMaxServers; ++server) bed.restart_after(server, 10h);
    bed.run_for(10s);
  }
  ada.is_up = other.is_up = false;
  bed.restart(0, kLongAgo);
  bed.run_for(3h);
  const size_t all = bed.texts_on_disks();
  EXPECT_GE(all, 12);
  bed.run_for(3h);
  EXPECT_EQ(bed.texts_on_disks(), all / 2);
}

INSTANTIATE_TEST_SUITE_P(Servers, WithholdingAtThree, ::testing::Values(3));

}  // namespace
}  // namespace lanternhall::keeper::testing
