#include "scenario/rehearsal.h"

namespace lanternhall::scenario {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;
using testing::UnorderedElementsAreArray;

// A quiet call of eight, with one event at 1 s.
Example with_event(std::string_view keys) {
  return {.group = "chat_per_min = 0\norders_per_min = 0\nvideo_kbps = 0",
          .tables = fmt::format("[[events]]\nat_s = 1\n{}\n", keys)};
}

TEST(Events, TheRootStandsInForAMissingHost) {
  Rehearsal call({.tables = "[[events]]\nat_s = 1\ndo = 'kill'\nwho = 'host'"});
  call.run_to(0.5).lose_host();
  EXPECT_THAT(call.run_to(2).nodes("stop"), testing::ElementsAre(2));
}

TEST(Events, WhoPicksByRoleAndTakesAllThereAreIfTooFew) {
  const std::vector<std::pair<std::string, std::vector<NodeId>>> roles = {
      {"host", {1}},     {"relay", {2}},   {"leaf", {0, 3, 4, 5, 6, 7}},
      {"voter", {3, 4}}, {"speaker", {1}}, {"any", {0, 1, 2, 3, 4, 5, 6, 7}}};
  for (const auto& [who, nodes] : roles) {
    Example file = with_event(fmt::format("do = 'kill'\ncount = 20\nwho = '{}'", who));
    file.top += "\ncouncil = 'members'";
    Rehearsal call(file);
    EXPECT_THAT(call.run_to(2).nodes("stop"), UnorderedElementsAreArray(nodes)) << who;
  }
  EXPECT_THAT(Rehearsal(with_event("do = 'leave'\ncount = 3")).run_to(2).nodes("leave"), SizeIs(3));
}

TEST(Events, AnOutageTakesItsRegionAloneSpreadOverItsTime) {
  Example example = with_event("do = 'kill'\nwho = 'all'\nregion = 'b'\nover_s = 2");
  example.size = "100";
  example.tables += "[[regions]]\nname = 'a'\nweight = 1\n[[regions]]\nname = 'b'\nweight = 1";
  Rehearsal call(example);
  const auto stops = call.run_to(9).deeds("stop");

  for (NodeId node = 0; node < 100; ++node) {
    EXPECT_EQ(call.cast()[node].is_up(), call.cast()[node].plan.region == 0);
  }
  EXPECT_NEAR(stops.front().at_s, 1.2, 0.2);
  EXPECT_NEAR(stops.back().at_s, 2.8, 0.2);
}

TEST(Events, ShareAndGroupPickTheCalls) {
  Example some = with_event("do = 'kill'\nshare = 0.25");
  some.top = "warm_up_s = 0";
  size_t struck = 0;
  for (uint64_t index = 0; index < 400; ++index) {
    struck += Rehearsal(some, index).run_to(1).nodes("stop").size();
  }
  EXPECT_NEAR(struck, 100, 25);

  Example other = with_event("do = 'kill'\ngroup = 'other'");
  other.tables += "[[calls]]\nname = 'other'\ncount = 1\nsize = 2";
  EXPECT_THAT(Rehearsal(other).run_to(2).nodes("stop"), IsEmpty());
}

TEST(Events, ARepeatDrawsAfreshUntilTheEnd) {
  Rehearsal call(with_event("do = 'chat'\nmessages = 2\nevery_s = 50"));
  const std::vector<NodeId> senders = call.run_to(700).nodes("submit");
  EXPECT_THAT(senders, SizeIs(24));
  EXPECT_THAT(senders, testing::Not(testing::Each(senders.front())));
}

TEST(Events, AKilledPeerRestartsOnlyIfAskedTo) {
  Rehearsal call(with_event("do = 'kill'\nwho = 'host'\nrestart_after_s = [2, 3]\ndisk = 'old'"));
  EXPECT_NEAR(call.run_to(9).deeds("start").at(0).at_s, 3.5, 0.5);
  EXPECT_EQ(call.cast()[1].disk, DiskFate::kOld);
  EXPECT_THAT(Rehearsal(with_event("do = 'kill'")).run_to(99).nodes("start"), IsEmpty());
}

TEST(Events, ALoneVotersDiskIsSparedOnlyIfAsked) {
  const auto fate = [](std::string_view keys, double alone_from_s, double alone_until_s) {
    Rehearsal call(with_event(fmt::format("do = 'kill'\nwho = 'host'\n{}", keys)));
    const std::array voters{MemberId{1}, MemberId{3}};
    call.run_to(alone_from_s)
        .trace(1, {.kind = TraceKind::kVotersChanged, .voters = {&voters[0], 1}});
    call.run_to(alone_until_s).trace(1, {.kind = TraceKind::kVotersChanged, .voters = voters});
    return call.run_to(9).cast()[1].disk;
  };
  EXPECT_EQ(fate("disk = 'empty'", -15, 5), DiskFate::kEmpty);
  EXPECT_EQ(fate("disk = 'empty'\nspare_lone_voter = true", -15, 5), DiskFate::kIntact);
  EXPECT_EQ(fate("disk = 'old'\nspare_lone_voter = true", -15, -5), DiskFate::kIntact);
  EXPECT_EQ(fate("disk = 'old'\nspare_lone_voter = true", -15, -12), DiskFate::kOld);
}

TEST(Events, TheDiskOfAVoterWhoseCompanionFailedIsNotSpared) {
  Rehearsal call(with_event("do = 'kill'\nwho = 'host'\ndisk = 'empty'\nspare_lone_voter = true"));
  const std::array voters{MemberId{1}, MemberId{3}};
  call.run_to(-10).trace(1, {.kind = TraceKind::kVotersChanged, .voters = voters});
  call.run_to(-5).trace(1, {.kind = TraceKind::kVotersChanged, .voters = {&voters[0], 1}});
  EXPECT_EQ(call.run_to(9).cast()[1].disk, DiskFate::kEmpty);
}

TEST(Events, LastingOnesEndOnTime) {
  const auto ends_at = [](const std::string& action, std::string_view deed) {
    Rehearsal call(with_event(fmt::format("do = '{}'\nfor_s = 2.5", action)));
    const auto deeds = call.run_to(9).deeds(deed);
    return deeds.empty() ? 0 : deeds.back().at_s;
  };
  EXPECT_EQ(ends_at("pause", "wake"), 3.5);
  EXPECT_EQ(ends_at("rendezvous_down", "up"), 3.5);
  for (const char* action : {"impair", "partition", "roam"}) {
    EXPECT_EQ(ends_at(action, "access"), 3.5) << action;
  }
}

TEST(Events, CallsThatShareServersMeetTheOutagesOfThoseServers) {
  Scenario scenario =
      with_event(
          "do = 'rendezvous_down'\nservers = 2\nfor_s = [0.1, 0.4]\nover_s = 0.5\nevery_s = 1")
          .parsed();
  EXPECT_THAT(common_outages(scenario), IsEmpty());
  scenario.shares_servers = true;
  std::vector<double> ends;
  for (const Outage& outage : common_outages(scenario)) {
    if (std::ranges::count(outage.servers, 0) > 0)
      ends.push_back(to_seconds(outage.until - scenario.measured_from()));
  }
  ASSERT_GT(ends.size(), 1);
  for (const uint64_t index : {0, 1}) {
    std::vector<double> met;
    for (const auto& deed : Rehearsal(scenario, index).run_to(scenario.duration_s + 1).deeds("up"))
      met.push_back(deed.at_s);
    EXPECT_EQ(met, ends);
  }
}

TEST(Events, CallsMayBeginAtDifferentTimesOfTheWarmUp) {
  const Scenario scenario = Example{.top = "warm_up_s = 60\ncalls_begin_over_s = 40"}.parsed();
  int early = 0;
  for (uint64_t index = 0; index < 200; ++index) {
    const CallPlan plan(scenario, {0, index});
    early += plan.arrival(0) < Time{20s} ? 1 : 0;
    EXPECT_LE(plan.arrival(0), Time{40s});
    EXPECT_LE(plan.arrival(plan.founders() - 1) - plan.arrival(0), 5s);
  }
  EXPECT_NEAR(early, 100, 30);
}

TEST(Events, ASleeperIsWarnedAndThenToldOfItsNetworkOnlyIfAsked) {
  Rehearsal call(with_event("do = 'pause'\nfor_s = 3\ntold = true"));
  EXPECT_EQ(call.run_to(9).deeds("notice").at(0).at_s, 1);
  EXPECT_EQ(call.deeds("pause").at(0).at_s, 2);
  EXPECT_EQ(call.deeds("notice").at(1).at_s, 5);
  EXPECT_THAT(Rehearsal(with_event("do = 'pause'\nfor_s = 3")).run_to(9).nodes("notice"),
              IsEmpty());
}

TEST(Events, APeerThatRoamsInItsSleepIsToldWhenItWakes) {
  Example example = with_event("do = 'roam'\nwho = 'host'\nfor_s = 1");
  example.tables += "[[events]]\nat_s = 1.5\ndo = 'pause'\nwho = 'host'\nfor_s = 3";
  EXPECT_EQ(Rehearsal(example).run_to(9).deeds("notice").at(0).at_s, 4.5);
}

TEST(Events, NewcomersTakeTheirLinkAndACrowdAsksTheLastOfThem) {
  Example example = with_event("do = 'join'\ncount = 2\nlink = 'fibre'");
  example.tables +=
      "[[events]]\nat_s = 2\ndo = 'move'\ncount = 30\nto = 'newest'\n"
      "[[links]]\nname = 'fibre'\nweight = 0\nup_kbps = 1e5\ndown_kbps = 1e5";
  Rehearsal call(example);

  EXPECT_THAT(call.run_to(3).nodes("start"), ElementsAre(8, 9));
  EXPECT_EQ(call.cast()[9].plan.claimed_kbps, 100'000U);
  EXPECT_THAT(call.nodes("submit"), UnorderedElementsAre(0, 2, 3, 4, 5, 6, 7, 8));
  for (const auto& deed : call.deeds("submit")) EXPECT_EQ(deed.request.target, "p9");
}

TEST(Events, ATransferIsAskedOfTheHost) {
  Rehearsal call(with_event("do = 'transfer_host'"));
  EXPECT_THAT(call.run_to(2).nodes("submit"), ElementsAre(1));
  EXPECT_EQ(call.deeds("submit").at(0).request.kind, RequestKind::kTransferHost);
}

TEST(Sabotage, StrikesAMoveAtItsPhaseAndNoSooner) {
  const std::vector<std::pair<std::string, std::vector<NodeId>>> blows = {
      {"kill_candidate", {5}}, {"kill_old_parent", {1}}, {"kill_both", {5, 1}}, {"drop_acks", {}}};
  for (const auto& [blow, dead] : blows) {
    Rehearsal call(with_event(
        fmt::format("do = 'sabotage'\nwho = 'relay'\nphase = 'commit'\nstrike = '{}'", blow)));
    call.run_to(1).trace(2, {TraceKind::kAttemptBegan, MemberId{5}, {1, 1}});
    call.trace(2, {TraceKind::kAttemptProbing, MemberId{5}, {1, 1}});
    EXPECT_THAT(call.run_to(1.1).nodes("struck"), IsEmpty());

    call.trace(2, {TraceKind::kAttemptCommitting, MemberId{5}, {1, 1}});
    EXPECT_EQ(call.run_to(1.1).nodes("stop"), dead);
    const Passage answer = call.network().depart(5, call.network().socket_address(2), 9, Time{22s});
    EXPECT_EQ(answer.arrivals.empty(), blow == "drop_acks");
  }
}

TEST(Sabotage, ARefusedMoveEndsThePlot) {
  Rehearsal call(with_event("do = 'sabotage'\nwho = 'relay'\nphase = 'prepare'"));
  const RequestId move = call.run_to(1).deeds("submit").at(0).request.id;
  call.notify(2, Refused{move, "no other parent"});
  call.run_to(2).trace(2, {TraceKind::kAttemptBegan, MemberId{5}, {1, 1}});
  EXPECT_THAT(call.run_to(3).nodes("struck"), IsEmpty());
}

TEST(Sabotage, FollowsATransferOfTheHost) {
  Rehearsal call(
      with_event("do = 'sabotage'\nwho = 'host'\nphase = 'probe'\nstrike = 'kill_both'"));
  const auto reach = [&](TransferPhase phase) {
    call.trace(1, {TraceKind::kTransferPhase, MemberId{4}, {}, 0, static_cast<uint64_t>(phase)});
    return call.run_to(1).nodes("stop");
  };
  call.run_to(1);
  EXPECT_THAT(reach(TransferPhase::kPrepare), IsEmpty());
  EXPECT_THAT(reach(TransferPhase::kProbe), UnorderedElementsAre(1, 4));
}

TEST(Floors, TheHostHoldsTheFirstWhichPassesAtOnceWhenItCannotSpeak) {
  for (const char* keys : {"do = 'kill'", "do = 'leave'", "do = 'pause'\nfor_s = 1",
                           "do = 'partition'\nfor_s = 1", "do = 'roam'\nfor_s = 1"}) {
    Rehearsal call(with_event(fmt::format("who = 'host'\n{}", keys)));
    EXPECT_EQ(call.run_to(0).holder(0), 1);
    EXPECT_THAT(call.run_to(1).holder(0), testing::AllOf(testing::Ne(1), testing::Lt(8))) << keys;
  }
  Rehearsal call({});
  call.run_to(1).notify(0, Applied{.index = 9, .kind = EventKind::kMute, .target = "p1"});
  EXPECT_NE(call.run_to(1).holder(0), 1);
}

TEST(Floors, GoOnlyToMembersWhoHaveConnectedAndAreNotCutOff) {
  Rehearsal call({});
  call.run_to(1).notify(5, StateChanged{PeerState::kConnected});
  EXPECT_EQ(call.run_to(1).holder(0), 5);

  call.cut_off(5);
  call.notify(6, StateChanged{PeerState::kConnected});
  EXPECT_EQ(call.run_to(1).holder(0), 6);
}

TEST(Floors, PassWhileAMuteOfTheHolderGoesUnanswered) {
  const Example quiet{.group = "orders_per_min = 0"};
  const Request mute{.kind = RequestKind::kMute, .target = "p1"};
  Rehearsal answered(quiet);
  const RequestId request = answered.run_to(1).cast().submit(0, mute);
  answered.run_to(1.1).notify(0, Refused{request});
  EXPECT_EQ(answered.run_to(2).holder(0), 1);

  Rehearsal slow(quiet);
  slow.run_to(1).cast().submit(0, mute);
  EXPECT_EQ(slow.run_to(1.1).holder(0), 1);
  EXPECT_NE(slow.run_to(1.3).holder(0), 1);

  Rehearsal hostless(quiet);
  hostless.run_to(1).lose_host();
  hostless.cast().submit(0, mute);
  EXPECT_NE(hostless.run_to(1.01).holder(0), 1);
  hostless.cast().kill(0);
  EXPECT_TRUE(hostless.cast().is_silenced(1));
  hostless.notify(2, Applied{.index = 9});
  EXPECT_FALSE(hostless.cast().is_silenced(1));
}

}  // namespace
}  // namespace lanternhall::scenario
