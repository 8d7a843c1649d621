#include "keeper/three_servers.h"

#include <utility>

namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

TEST_F(ThreeServers, TwoAreEnoughAndOneIsNot) {
  bed.server(0).stop();
  const Time began = bed.now;
  EXPECT_TRUE(ada.say("one"));
  EXPECT_LE(bed.now - began, 48ms);
  bed.server(1).stop();
  EXPECT_FALSE(ada.say("two"));
  EXPECT_FALSE(ada.client.in_touch());
  EXPECT_EQ(ada.client.office(), Office::kHosting);
}

TEST_F(ThreeServers, AReadIsNotEndedByAServerThatLags) {
  cut_off(2);
  cut(ada, 2);
  ASSERT_TRUE(ada.say("one"));
  Member& bo = bed.add(2);
  bo.client.stay_connected(true);
  ASSERT_TRUE(bo.look());
  for (const size_t server : {0, 1}) cut(bo, server);
  bo.client.read(0);
  bed.run_for(3s);
  bed.heal();
  ASSERT_TRUE(bed.run_until([&] { return !bo.client.is_reading(); }));
  EXPECT_EQ(bo.texts(), ada.texts());
}

TEST_F(ThreeServers, AHostReadsExactlyTheLogThatItBuildsOn) {
  ASSERT_TRUE(ada.say("one"));
  ada.is_up = false;
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host());
  ASSERT_TRUE(bo.say("two"));
  bo.log.clear();
  bo.commit = 0;
  ASSERT_TRUE(bo.read());
  EXPECT_EQ(bo.last(), bo.client.base().position);
}

TEST_F(ThreeServers, AReaderAsksForNoMoreThanItsDownlinkLetsThrough) {
  for (int line = 0; line < 100; ++line) ada.append(std::string(800, '.'));
  ASSERT_TRUE(ada.say("last"));
  Member& bo = bed.add(2);
  std::map<Time, int> bursts;
  int dropped = 0;
  bed.tap = [&](const Address& /*from*/, const Address& to, const Bytes& datagram) {
    const bool overflows = to == bo.address && datagram.size() > 800 && ++bursts[bed.now] > 4;
    dropped += overflows ? 1 : 0;
    return !overflows;
  };
  ASSERT_TRUE(bo.read());
  EXPECT_EQ(bo.texts(), ada.texts());
  EXPECT_LT(dropped, 100);
}

TEST_F(ThreeServers, EachDiskMayBeLostInTurn) {
  for (size_t server = 0; server < 3; ++server) {
    bed.restart(server, server == 1 ? backup : kLongAgo);
    ASSERT_TRUE(ada.say("more"));
    ASSERT_TRUE(comes_to_serve(server));
  }
  EXPECT_EQ(inherited_without(0), ada.texts());
}

TEST_F(ThreeServers, OneThatTheHostCannotReachCopiesFromTheOthers) {
  cut(ada, 2);
  for (int n = 0; n < 300; ++n) ada.append(std::string(500, 'x'));
  ASSERT_TRUE(ada.say("last"));
  bed.heal();
  bed.server(0).stop();
  EXPECT_TRUE(ada.say("with the one that lagged"));
}

TEST_F(ThreeServers, ABadDiskBesideADeadServerWaitsForIt) {
  for (const Time disk : {backup, kLongAgo}) {
    ASSERT_TRUE(ada.say("seen by all"));
    bed.run_for(1s);
    bed.server(2).stop();
    bed.restart(0, disk);
    EXPECT_FALSE(comes_to_serve(0));
    bed.restart(0);
    EXPECT_FALSE(comes_to_serve(0)) << "a restart does not clear the doubt";
    bed.restart(2);
    EXPECT_TRUE(comes_to_serve(0));
  }
}

TEST_F(ThreeServers, AnEmptiedServerLearnsWhatOnlyOneOtherHas) {
  cut(ada, 2);
  cut_off(2);
  ASSERT_TRUE(ada.say("on two disks"));
  ada.is_up = false;
  bed.heal();
  cut_between(1, 2);
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(comes_to_serve(0));
  EXPECT_THAT(inherited_without(1), ElementsAre("first", "on two disks"));
}

class BadDisk : public ThreeServers, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Empty, BadDisk, ::testing::Bool());

// The cursor of the old disk is past the first vote, which the server had read and not taken up.
TEST_P(BadDisk, DoesNotVoteTwiceInATerm) {
  ada.is_up = false;
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.look());
  cut(bo, 0);
  cut(bo, 2);
  bo.stand(Purpose::kElect);
  bed.run_for(3s);
  backup = bed.now;
  bed.set_cut(bo.address, Bed::address_of(0), false);
  cut_off(0);
  ASSERT_TRUE(bed.run_until([&] { return bo.client.office() == Office::kElected; }));
  bo.is_up = false;
  bed.heal();
  bed.restart(0, GetParam() ? kLongAgo : backup);
  ASSERT_TRUE(comes_to_serve(0));

  Member& cy = bed.add(3);
  cy.client.stand({Purpose::kElect, bo.reign});
  ASSERT_TRUE(bed.run_until([&] { return cy.client.office() != Office::kStanding; }));
  EXPECT_EQ(cy.client.office(), Office::kRefused);
}

TEST_F(ThreeServers, AWriteThatOneHasLostDoesNotCountWithALaterOne) {
  cut(ada, 1);
  cut(ada, 2);
  cut_off(0);
  ada.append("one");
  bed.run_for(100ms);
  bed.heal();
  for (size_t server = 0; server < 3; ++server) cut(ada, server);
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(comes_to_serve(0));
  bed.set_cut(ada.address, Bed::address_of(1), false);
  bed.run_for(3s);
  EXPECT_EQ(ada.client.stored(), 1);
  bed.heal();
  EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == 2; }));
}

TEST_F(ThreeServers, AHostThatTwoServersHearKeepsItsOffice) {
  cut(ada, 2);
  Member& bo = bed.add(2);
  for (int n = 0; n < 5; ++n) {
    EXPECT_FALSE(bo.win());
    EXPECT_TRUE(ada.say("more"));
    bed.run_for(500ms);
  }
  EXPECT_GT(bed.counters(2).votes, 3);
  EXPECT_FALSE(ada.client.is_outbid());
}

TEST_F(ThreeServers, AHostThatOnlyOneHearsDoesNotObject) {
  bed.server(0).stop();
  cut(ada, 1);
  bed.run_for(3s);
  EXPECT_TRUE(bed.add(2).host());
}

TEST_F(ThreeServers, ALaggingServerLetsNoKickedGuestReadOnOrHost) {
  Member& pest = bed.add(2);
  cut(ada, 2);
  cut_off(2);
  ASSERT_TRUE(ada.say("kick", {Change::ban(pest.id())}));
  ASSERT_TRUE(ada.say("new"));
  ada.is_up = false;
  pest.client.stand({Purpose::kElect, {0, 2}});
  ASSERT_TRUE(bed.run_until([&] { return pest.client.office() != Office::kStanding; }));
  EXPECT_EQ(pest.client.office(), Office::kRefused);
  EXPECT_LE(pest.last(), 1);
}

TEST_F(ThreeServers, AnEntryThatOnlyOneServerHadGivesWayWithItsBan) {
  Member& bo = bed.add(2);
  Member& cy = bed.add(3);
  cut(ada, 1);
  cut(ada, 2);
  cut_off(0);
  cut(bo, 0);
  ada.append("never acknowledged", {Change::ban(cy.id())});
  bed.run_for(1s);
  ada.is_up = false;
  ASSERT_TRUE(bo.host());
  ASSERT_TRUE(bo.say("one"));
  bo.is_up = false;
  bed.heal();
  bed.run_for(2s);
  bed.restart(0);
  ASSERT_TRUE(comes_to_serve(0));
  bed.server(1).stop();
  ASSERT_TRUE(cy.host());
  EXPECT_THAT(cy.texts(), ElementsAre("first", "one"));
  EXPECT_TRUE(cy.say("two"));
}

TEST_F(ThreeServers, TheBaseReplacesALogThatRanksHigher) {
  cut_off(0);
  cut_off(2);
  cut(ada, 1);
  cut(ada, 2);
  ada.append("only at the first");
  bed.run_for(1s);
  ada.is_up = false;
  Member& bo = bed.add(2);
  cut(bo, 0);
  ASSERT_TRUE(bo.win());
  cut(bo, 1);
  bo.lead();
  bo.append("only at the third");
  bed.run_for(1s);
  bo.is_up = false;
  Member& cy = bed.add(3);
  cut(cy, 2);
  ASSERT_TRUE(cy.win());
  cy.lead();
  bed.run_for(500ms);

  bed.server(1).stop();
  bed.heal();
  bed.run_for(3s);
  EXPECT_TRUE(cy.say("one"));
  EXPECT_THAT(cy.texts(), ElementsAre("first", "only at the first", "one"));
}

TEST_F(ThreeServers, LateDatagramsDoNotBringAnEndedRunBack) {
  std::vector<Bytes> late;
  bed.tap = [&](const Address& from, const Address& to, Bytes& datagram) {
    if (from == Bed::address_of(0) && to == Bed::address_of(1)) late.push_back(datagram);
    return true;
  };
  bed.restart(0);
  ASSERT_TRUE(comes_to_serve(0));
  bed.tap = nullptr;
  bed.restart(0);
  ASSERT_TRUE(comes_to_serve(0));
  bed.server(2).stop();
  cut_between(0, 1);
  bed.run_for(1s);
  for (const Bytes& datagram : late)
    bed.server(1).handle_datagram(bed.now, Bed::address_of(0), datagram);
  EXPECT_TRUE(ada.say("one"));
}

TEST_F(ThreeServers, AReopeningThatOnlyOneHeardOfDoesNotTroubleTheHost) {
  ada.client.resign();
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host());
  cut(ada, 1);
  cut(ada, 2);
  ada.client.stand({Purpose::kReopen, {1, 9}});
  bed.run_for(3s);
  ada.is_up = false;
  EXPECT_TRUE(bo.say("one"));
  EXPECT_FALSE(bo.client.is_outbid());
}

TEST_F(ThreeServers, AReopeningThatIsGivenUpIsSaidToBeNeededAndNoGuestMayTakeItOver) {
  ada.client.resign();
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host());
  ASSERT_TRUE(ada.win(Purpose::kReopen));
  ada.is_up = false;
  ASSERT_TRUE(bed.run_until([&] { return bo.client.is_outbid(); }));
  ASSERT_TRUE(bo.look());
  EXPECT_EQ(bo.client.view().status, AccessStatus::kForgotten);
  EXPECT_FALSE(bo.win(Purpose::kReopen));
  EXPECT_EQ(bo.client.refusal(), Refusal::kMayNotReopen);
  EXPECT_TRUE(bed.add(1).reopen({Change::promote(ada.id())}));
}

TEST_F(ThreeServers, TheLastSurvivorIsRestoredAndItsCallsAreReopened) {
  bed.server(2).stop();
  bed.restart(1, kLongAgo);
  EXPECT_FALSE(ada.say("one"));
  bed.server(0).config().restore = true;
  bed.restart(0);
  ASSERT_TRUE(comes_to_serve(1));
  ASSERT_TRUE(bed.run_until([&] { return ada.client.office() == Office::kDeposed; }));
  ASSERT_TRUE(ada.reopen({Change::promote(ada.id())}));

  bed.restart(2);
  ASSERT_TRUE(comes_to_serve(2));
  bed.run_for(1s);
  bed.server(2).stop();
  bed.restart(1, kLongAgo);
  EXPECT_FALSE(comes_to_serve(1)) << "the operator's word is good once";
  bed.restart(2);
  ASSERT_TRUE(comes_to_serve(1));
  EXPECT_EQ(inherited_without(0), ada.texts());
}

TEST_F(ThreeServers, OneDoesNotTakeAnothersDiskOrGoOnAloneUnasked) {
  bed.server(0).config().server = 1;
  bed.restart(0);
  EXPECT_EQ(bed.server(0).server()->condition(), Condition::kMisplaced);
  bed.server(2).config().server = 0;
  bed.server(2).config().servers.clear();
  bed.restart(2);
  EXPECT_EQ(bed.server(2).server()->condition(), Condition::kMisplaced);
}

TEST_F(ThreeServers, ALoneKeeperGrowsToThreeUnderALiveHost) {
  ada.is_up = false;
  const std::vector<Address> all = std::exchange(bed.server(0).config().servers, {});
  bed.server(1).stop();
  bed.server(2).stop();
  bed.restart(0, kLongAgo);
  ClientConfig config = bed.config_of(2);
  config.servers.resize(1);
  Member& bo = bed.add(config);
  ASSERT_TRUE(bo.create());
  ASSERT_TRUE(bo.say("alone"));

  bed.server(0).config().servers = all;
  bed.restart(0);
  bed.restart(1, kLongAgo);
  bed.restart(2, kLongAgo);
  ASSERT_TRUE(comes_to_serve(1) && comes_to_serve(2));
  EXPECT_EQ(bed.counters(1).times_forgotten + bed.counters(2).times_forgotten, 0);
  ASSERT_TRUE(bed.run_until([&] { return bo.client.is_outbid(); }));
  ASSERT_TRUE(bo.host());
  ASSERT_TRUE(bo.say("together"));
  bo.is_up = false;
  EXPECT_THAT(inherited_without(0), ElementsAre("first", "alone", "together"));
}

TEST_F(ThreeServers, OneGoesOnAloneUnderANewKeyOnceRestored) {
  bed.server(0).stop();
  bed.server(1).stop();
  order_to_go_on_alone(2);
  bed.restart(2);
  bed.run_for(10s);
  ada.client.set_keeper({});
  EXPECT_TRUE(ada.reopen({Change::promote(ada.id())}));
  EXPECT_EQ(ada.client.view().keeper, key_of(bed.suite, secret_of(101)));
}

TEST_F(ThreeServers, OneDoesNotGoOnAloneUnderTheKeyOfTheThree) {
  cut_off(0);
  bed.server(0).config().servers.clear();
  bed.server(0).config().restore = true;
  bed.restart(0);
  Member& bo = bed.add(2);
  cut(bo, 1);
  cut(bo, 2);
  EXPECT_FALSE(bo.look());
  EXPECT_EQ(bed.server(0).server()->condition(), Condition::kNeedsNewKey);
}

TEST_F(ThreeServers, AMemberDoesNotTakeOneThatWentOnAloneForItsKeeper) {
  cut_off(0);
  order_to_go_on_alone(0);
  bed.restart(0);
  cut(ada, 1);
  cut(ada, 2);
  bed.run_for(30s);
  EXPECT_NE(ada.client.view().status, AccessStatus::kForgotten);
  bed.heal();
  EXPECT_TRUE(ada.say("at the other two"));
}

TEST_F(ThreeServers, OneAddressLeadsToTheOthers) {
  ada.is_up = false;
  for (const bool lists_a_dead_one : {false, true}) {
    ClientConfig config = bed.config_of(2);
    config.servers = {Bed::address_of(1)};
    if (lists_a_dead_one) config.servers.push_back(Bed::address_of(7));
    Member& bo = bed.add(config);
    ASSERT_TRUE(bo.host());
    cut(bo, 1);
    EXPECT_TRUE(bo.say("without the one that it was given"));
    bo.is_up = false;
  }
}

TEST_F(ThreeServers, AReplacementCopiesManyCallsThroughLoss) {
  for (uint8_t call = 1; call <= 200; ++call) {
    Member& host = bed.add(bed.config_of(1, call));
    ASSERT_TRUE(host.create());
    host.is_up = false;
  }
  bed.loss = 0.1;
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(comes_to_serve(0));
  EXPECT_EQ(bed.counters(0).records, 201);
  EXPECT_GE(bed.counters(0).pages_copied, 201);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
