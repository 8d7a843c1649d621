#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using enum TraceKind;

class Roles : public ScriptedCall {
 protected:
  void take_over(NodeId node, Term term) {
    observer.on_trace(now, node, {.kind = kParentDropped});
    trace_term(node, kRootBegan, roots[node] = term);
  }
  void kill(NodeId node) {
    observer.struck(now, 0, node, Blow::kRemoves);
    observer.stopped(now, node);
    starved.insert(node);
  }
  // The speaker's media flows on under p1, though nobody hosts.
  void lose_host() {
    observer.floor_passed(now, 0, speaker = 4);
    kill(0);
    take_over(1, 2);
    attach(2, 1, 2);
  }
  void begin_unannounced(NodeId host, Term term) {
    trace_term(host, kHostBegan, term);
    observer.on_event(now, host, HostChanged{name(host), term});
  }
  void all_say(PeerState state) {
    for (NodeId node = 1; node < kNodes; ++node) say(node, state);
  }
  void play_fed(Duration length) {
    for (const Time end = now + length; now < end; play(100ms)) admit(4, 1, 1, 2);
  }
  // p1 and p2 take turns, and each gives up after `each`.
  void pass_around(Duration each, Duration length) {
    for (const Time end = now + length; now < end; play(20ms)) {
      const auto host = static_cast<NodeId>(1 + ++last_term % 2);
      trace_term(0, kHostEnded, 1);
      begin_hosting(host, last_term);
      play(each);
      trace_term(host, kHostEnded, last_term);
    }
  }
  Term last_term = 1;
  const EventResults& event() const { return results.events.at(0); }
};

TEST_F(Roles, AnEpochHasOneRootAndOneRun) {
  take_over(1, 2);
  EXPECT_EQ(violations(), Counts{});
  take_over(2, 2);
  restart(1, Disk::kOld);
  take_over(1, 2);
  EXPECT_EQ(violations(), (Counts{{"two_hosts", 2}}));
}

TEST_F(Roles, TwoRootsHaveThreeSecondsAndTenRoundTrips) {
  observer.set_access(now, 2, {.up_kbps = 10'000, .delay = 50ms});
  take_over(2, 2);
  play(4s);
  EXPECT_EQ(violations(), Counts{});
  play(1s);
  EXPECT_EQ(violations(), (Counts{{"two_hosts", 1}}));
}

TEST_F(Roles, ARootThatJoinsTheOtherTreeEndsTheDuelHoweverBriefly) {
  take_over(2, 2);
  play(2s);
  trace_term(2, kRootEnded, 2);
  roots.erase(2);
  attach(2, 0, 2);
  take_over(2, 3);
  play(2s);
  EXPECT_EQ(violations(), Counts{});
  play(2s);
  EXPECT_EQ(violations(), (Counts{{"two_hosts", 1}}));
}

TEST_F(Roles, TwoRootsMayLastWhileTheyHaveNoPath) {
  isolate(2);
  say(2, PeerState::kDisconnected);
  take_over(2, 2);
  play(10s);
  observer.set_access(now, 2, {.up_kbps = 10'000});
  play(3s);
  EXPECT_EQ(violations(), Counts{});
  play(300ms);
  EXPECT_EQ(violations(), (Counts{{"two_hosts", 1}}));
}

TEST_F(Roles, TwoRootsMayLastWhileNeitherSideCanLearnTheOthersAddress) {
  observer.set_rendezvous_up(now, false);
  for (NodeId node = 0; node < kNodes; ++node) {
    observer.set_access(now, node, {.nat = Nat::kCone, .up_kbps = 10'000, .address = node == 2});
  }
  take_over(2, 2);
  play(5s);
  EXPECT_EQ(violations(), Counts{});
  observer.set_access(now, 3, {.up_kbps = 10'000});
  play(3300ms);
  EXPECT_EQ(violations(), (Counts{{"two_hosts", 1}}));
}

TEST_F(Roles, TwoRootsMayLastWhileOneTreeHasNoRoom) {
  for (NodeId node = 0; node < kNodes; ++node) {
    observer.set_access(now, node, {.up_kbps = node < 3 ? 50U : 20U});
  }
  take_over(2, 2);
  play(5s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Roles, TakingOverAndGivingBackAreTwoChangesAndRaisingIsNone) {
  take_over(0, 2);
  take_over(1, 3);
  take_over(0, 4);
  trace_term(1, kRootEnded, 3);
  roots.erase(1);
  attach(1, 0, 2);
  finish();
  EXPECT_EQ(results.root_changes, 2);
  EXPECT_EQ(results.host_changes, 0);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Roles, ANewHostWithinSixSecondsIsOnlyMeasured) {
  lose_host();
  play_fed(5900ms);
  begin_hosting(1, 2);
  play_fed(15s);
  finish();
  EXPECT_EQ(violations(), Counts{});
  EXPECT_EQ(event().hostless_us.count(), 1);
  EXPECT_EQ(event().hostless_us.max, 5'900'000);
  EXPECT_EQ(event().alive, 4);
  EXPECT_EQ(event().hostless, 0);
  EXPECT_EQ(event().without_media, 0);
}

TEST_F(Roles, OrphanedWithoutAHostThoughAMajorityIsThere) {
  lose_host();
  all_say(PeerState::kDisconnected);
  play_fed(21s);
  finish();
  EXPECT_EQ(violations(), (Counts{{"orphaned", 4}}));
  EXPECT_EQ(event().hostless, 4);
  EXPECT_EQ(event().hostless_us.count(), 0);
}

TEST_F(Roles, HostsThatGiveUpAtOnceAreNoHosts) {
  pass_around(40ms, 5900ms);
  EXPECT_EQ(violations(), Counts{});
  say(3, PeerState::kDisconnected);
  pass_around(40ms, 7s);
  play(7s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 5}, {"silent_failure", 4}}));
}

TEST_F(Roles, AHostHasServedOnceItLastsASecondOrAnEventIsApplied) {
  pass_around(1s, 8s);
  pass_around(40ms, 5s);
  request_chat(1, 1, "a");
  for (NodeId node = 0; node < kNodes; ++node) apply_chat(node, 1, 1, "a");
  pass_around(40ms, 5s);
  begin_hosting(0, ++last_term);
  play(5s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Roles, HostsMayChangeAsOftenAsTheyAreToldTo) {
  for (RequestId order = 1; order < 20; ++order) {
    observer.requested(now, 1, {order, RequestKind::kTransferHost});
    pass_around(480ms, 500ms);
  }
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Roles, AHostThatIsStruckAtOnceStartsTheSixSecondsAnew) {
  pass_around(40ms, 5s);
  begin_hosting(2, ++last_term);
  play(40ms);
  kill(2);
  play(5s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Roles, NotOrphanedWhileAnyUnsettledCouncilLacksAMajority) {
  const std::array unheard = {id(0), id(1)};
  const std::array undone = {id(0), id(1), id(2)};
  observer.on_trace(now, 0, {.kind = kVotersProposed, .term = 1, .detail = 5, .voters = unheard});
  observer.on_trace(now, 0, {.kind = kVotersProposed, .term = 1, .detail = 6, .voters = undone});
  lose_host();
  all_say(PeerState::kDisconnected);
  play_fed(10s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Roles, NotOrphanedUntilARestartedVoterMayVote) {
  lose_host();
  restart(2, Disk::kIntact);
  attach(2, 1, 3);
  all_say(PeerState::kDisconnected);
  play_fed(10s);
  EXPECT_EQ(violations(), Counts{});
  observer.on_trace(now, 2, {.kind = kMayVote});
  play_fed(6200ms);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 4}}));
}

TEST_F(Roles, SilentFailureUnderAHostThatHasLostItsMajority) {
  for (const NodeId node : {3, 4}) attach(node, 0, 2);
  kill(1);
  kill(2);
  play(5s);
  say(3, PeerState::kDisconnected);
  EXPECT_EQ(violations(), Counts{});
  play(2s);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 2}}));
}

TEST_F(Roles, SilentFailureBehindAWallButNotWhileTheHostIsOverheard) {
  observer.set_access(now, 3, {.up_kbps = 10'000, .side = 1});
  play(10s);
  EXPECT_EQ(violations(), Counts{});
  isolate(3);
  play(6200ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(Roles, APeerThatFindsItsHostAgainCountsFromWhenThatHostLostItsMajority) {
  for (const NodeId node : {3, 4}) attach(node, 0, 2);
  for (const NodeId node : {0, 4}) say(node, PeerState::kDisconnected);
  isolate(3);
  play(3s);
  kill(1);
  kill(2);
  observer.set_access(now, 3, {.up_kbps = 10'000});
  play(5900ms);
  EXPECT_EQ(violations(), Counts{});
  play(300ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(Roles, AHostThatBeginsOnADeadVotersWordWasAbleForThatMoment) {
  lose_host();
  play_fed(3s);
  kill(2);
  begin_hosting(1, 2);
  play_fed(5900ms);
  EXPECT_EQ(violations(), Counts{});
  play_fed(300ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 3}}));
}

TEST_F(Roles, AHostThatIsGoneBeforeTheNewsArrivesCountsOnceThatIsHeard) {
  lose_host();
  play_fed(3s);
  observer.leaving(now, 2);
  begin_unannounced(2, 2);
  play(20ms);
  kill(2);
  play(20ms);
  observer.on_event(now, 3, HostChanged{name(2), 2});
  play_fed(5900ms);
  EXPECT_EQ(violations(), Counts{});
  play_fed(300ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 3}}));
}

TEST_F(Roles, AHostThatNobodyHearsOfIsNoReasonToSayNothing) {
  lose_host();
  play_fed(3s);
  observer.leaving(now, 2);
  begin_unannounced(2, 2);
  play(20ms);
  kill(2);
  play_fed(3200ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 3}}));
}

TEST_F(Roles, HostsThatGiveUpBeforeTheNewsArrivesAreNoHosts) {
  trace_term(0, kHostEnded, 1);
  for (Term term = 2; term < 10; ++term) {
    const auto host = static_cast<NodeId>(1 + term % 2);
    begin_unannounced(host, term);
    play(20ms);
    trace_term(host, kHostEnded, term);
    for (NodeId node = 0; node < kNodes; ++node) {
      observer.on_event(now, node, HostChanged{name(host), term});
    }
    play(1s);
  }
  EXPECT_EQ(violations(), (Counts{{"orphaned", 5}, {"silent_failure", 5}}));
}

class UnheardOfHost : public Roles {
 protected:
  // Five voters, so that a majority outlives two hosts.
  void strike_new_host_after(Duration length) {
    const std::array voters = {id(0), id(1), id(2), id(3), id(4)};
    observer.on_trace(now, 0, {.kind = kVotersChanged, .term = 1, .detail = 5, .voters = voters});
    lose_host();
    all_say(PeerState::kDisconnected);
    play_fed(3s);
    begin_unannounced(2, 2);
    play_fed(length);
    kill(2);
  }
};

TEST_F(UnheardOfHost, ThatIsStruckAtOnceStartsTheSixSecondsAnew) {
  strike_new_host_after(100ms);
  play_fed(5900ms);
  EXPECT_EQ(violations(), Counts{});
  play_fed(300ms);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 3}}));
}

TEST_F(UnheardOfHost, ThatHadTimeToTellDoesNot) {
  strike_new_host_after(1500ms);
  play_fed(2s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 3}}));
}

TEST_F(Roles, APeerThatReturnsAfterItsHostHasDiedCountsFromThatDeath) {
  isolate(3);
  play(3s);
  lose_host();
  kill(2);
  observer.set_access(now, 3, {.up_kbps = 10'000});
  play_fed(5900ms);
  EXPECT_EQ(violations(), Counts{});
  play_fed(300ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 3}}));
}

TEST_F(Roles, APeerThatNamesNoAbleHostGainsNothingFromOthersThatDo) {
  observer.on_event(now, 3, HostChanged{name(2), 1});
  play(6200ms);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}, {"silent_failure", 1}}));
}

TEST_F(Roles, SilentFailureWhereTheHostsEventsDoNotArrive) {
  request_chat(1, 1, "a");
  for (const NodeId node : {0, 1}) apply_chat(node, 1, 1, "a");
  play(5s);
  apply_chat(2, 1, 1, "a");
  say(3, PeerState::kDisconnected);
  EXPECT_EQ(violations(), Counts{});
  play(2s);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(Roles, PeersLeftWithoutMediaAreCountedSixSecondsOn) {
  kill(1);
  attach(4, 0, 2);
  starved.insert(3);
  finish();
  EXPECT_EQ(event().alive, 2);
  EXPECT_EQ(event().without_media, 1);
  EXPECT_EQ(event().hostless, 0);
  EXPECT_EQ(event().hostless_us.count(), 0);
}

class Quorums : public ScriptedCall {
 protected:
  void give_log(NodeId node) {
    observer.on_event(now, node, Applied{1, EventKind::kJoin, name(0)});
  }
};

TEST_F(Quorums, OneMemberOutOfReachDoesNotKeepAMajorityFromMeeting) {
  isolate(2);
  EXPECT_EQ(observer.best_quorum(), Quorum::kSure);
  observer.stopped(now, 1);
  EXPECT_EQ(observer.best_quorum(), Quorum::kNone);
}

TEST_F(Quorums, RestartedVotersNeedOneDiskMoreThanAMajority) {
  for (NodeId node = 0; node < kNodes; ++node) give_log(node);
  for (const NodeId voter : {0, 1, 2}) restart(voter, Disk::kIntact);
  isolate(4);
  EXPECT_EQ(observer.best_quorum(), Quorum::kSure);
  isolate(2);
  EXPECT_EQ(observer.best_quorum(), Quorum::kInDoubt);
}

// No host serves for 11 s, and nobody says disconnected.
TEST_F(Roles, LosingTheMajorityDoesNotForgiveHostsThatNeverServed) {
  for (const NodeId node : {3, 4}) attach(node, 0, 2);
  pass_around(40ms, 5500ms);
  kill(1);
  kill(2);
  play(5500ms);
  EXPECT_GT(violations()["silent_failure"], 0);
}

// A voter drops out of reach for a moment every 5 s. No host serves for 20 s, and nobody says so.
TEST_F(Roles, AMajorityThatComesAndGoesDoesNotExcuseHostsThatNeverServed) {
  for (int round = 0; round < 4; ++round) {
    pass_around(40ms, 5s);
    for (const NodeId node : {1, 2})
      observer.set_access(now, node, {.up_kbps = 10'000, .side = node, .walls = node});
    play(100ms);
    for (const NodeId node : {1, 2}) observer.set_access(now, node, {.up_kbps = 10'000});
  }
  EXPECT_GT(violations()["silent_failure"], 0);
}

}  // namespace
}  // namespace lanternhall::check
