#include "check/scripted_call.h"

// The checker demands nothing that safety or the network rules out. Each such case has a twin that
// differs in one fact, and in which the same silence is a violation.
namespace lanternhall::check {
namespace {

using enum EventKind;

class WhatIsOwed : public ScriptedCall {
 protected:
  static constexpr NodeId kVisitor = kNodes;

  WhatIsOwed() : ScriptedCall(1, CouncilPolicy::kServers) {
    for (NodeId node = 0; node < kNodes; ++node) everyone_applies(kJoin, node);
  }

  void everyone_applies(EventKind kind, NodeId from, const std::string& target = {},
                        const std::string& text = {}) {
    ++index;
    for (NodeId node = 0; node < kNodes; ++node)
      observer.on_event(now, node, Applied{index, kind, name(from), target, text});
  }
  uint64_t orphans() const { return violations()["orphaned"]; }

  void speaker_restarts_in_an_outage() {
    observer.set_rendezvous_up(now, false);
    restart(2, Disk::kIntact);
    attach(2, 0, 2);
    observer.floor_passed(now, 0, speaker = 2);
    for (NodeId node = 0; node < kNodes; ++node) say(node, PeerState::kDisconnected);
  }
  // The tree carries the root's beacons, and none of what the speaker says.
  void nobody_hears(Duration length) {
    for (const Time end = now + length; now < end; observer.tick(now += 100ms)) {
      observer.published(now, audio_stamp());
      trace_term(0, TraceKind::kOriginated, 1);
      for (const NodeId node : {1, 2}) admit(node, 0, node);
      admit(3, 1, 1);
    }
  }

  void everyone_dies() {
    for (NodeId node = 0; node < kNodes; ++node) observer.stopped(now, node);
    observer.floor_passed(now, 0, kNoNode);
  }
  void visitor_is_admitted_but_never_joins() {
    observer.requested(now, 0, {1, RequestKind::kDoor, "lobby"});
    everyone_applies(kDoor, 0, {}, "lobby");
    add_peer(kVisitor);
    observer.requested(now, 0, {2, RequestKind::kAdmit, name(kVisitor)});
    everyone_applies(kAdmit, 0, name(kVisitor));
    say(kVisitor, PeerState::kDisconnected);
  }
  void visitor_waits_at_a_door_that_nobody_saw_close() {
    observer.requested(now, 0, {1, RequestKind::kDoor, "lobby"});
    everyone_dies();
    add_peer(kVisitor);
    say(kVisitor, PeerState::kWaiting);
    idle(10s);
  }
  void founder_hosts_again() {
    observer.started(now, 0, Disk::kIntact);
    begin_hosting(0, 2);
    trace_term(0, TraceKind::kRootBegan, 2);
  }

  void listener_moves_in_an_outage(bool is_page) {
    observer.excuse_lost_addresses();
    observer.set_rendezvous_up(now, false);
    for (NodeId node = 0; node < kNodes; ++node) say(node, PeerState::kDisconnected);
    observer.set_access(now, 2, {.up_kbps = 10'000, .address = 1, .is_page = is_page});
    starve({2}, 8s);
  }

  // The newcomer begins from a snapshot, and so sees neither order.
  void newcomer_hears_one_who_was_kicked(bool is_unbanned) {
    observer.requested(now, 0, {1, RequestKind::kKick, name(2)});
    everyone_applies(kKick, 0, name(2));
    if (is_unbanned)
      observer.on_event(now, 0,
                        OrderApplied{.kind = OrderApplied::Kind::kUnban, .target = name(2)});
    add_peer(kVisitor);
    observer.on_event(now, kVisitor, Applied{++index, kJoin, name(kVisitor)});
    speaker = 2;
    deliver(kVisitor, audio_stamp());
  }

  uint64_t index = 0;
};

TEST_F(WhatIsOwed, NoSpeechOfOneWhoRestartedWhileAMemberWhoMayHaveMutedItIsMissing) {
  observer.stopped(now, 4);
  speaker_restarts_in_an_outage();
  nobody_hears(8s);
  EXPECT_EQ(orphans(), 0U);
}

TEST_F(WhatIsOwed, TheSpeechOfOneWhoRestartedIfTheOneWhoIsMissingWasAGuestWhoLeft) {
  observer.leaving(now, 4);
  observer.stopped(now, 4);
  speaker_restarts_in_an_outage();
  nobody_hears(8s);
  EXPECT_EQ(orphans(), 3U);
}

TEST_F(WhatIsOwed, TheSpeechOfOneWhoRestartedOnceItHasBeenHeard) {
  speaker_restarts_in_an_outage();
  play(100ms);
  observer.stopped(now, 4);
  nobody_hears(8s);
  EXPECT_EQ(orphans(), 3U);
}

TEST_F(WhatIsOwed, NoHostBehindAClosedDoorWhereNobodyHasEverJoined) {
  visitor_is_admitted_but_never_joins();
  everyone_dies();
  idle(8s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(WhatIsOwed, AHostBehindAClosedDoorOnceAMemberIsBack) {
  visitor_is_admitted_but_never_joins();
  everyone_dies();
  observer.started(now, 1, Disk::kIntact);
  idle(8s);
  EXPECT_GE(orphans(), 2U);
}

TEST_F(WhatIsOwed, NothingToOneWhoWaitedIfTheLogLaterShowsTheDoorClosed) {
  visitor_waits_at_a_door_that_nobody_saw_close();
  founder_hosts_again();
  observer.on_event(now, 0, Applied{++index, kDoor, name(0), {}, "lobby"});
  idle(3s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(WhatIsOwed, AHostToOneWhoWaitedIfTheLogLaterShowsTheDoorOpen) {
  visitor_waits_at_a_door_that_nobody_saw_close();
  founder_hosts_again();
  idle(3s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(WhatIsOwed, NoMediaToAPageThatMovedWhileNoServerCarriesItsOffer) {
  listener_moves_in_an_outage(true);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(WhatIsOwed, MediaToAProgramThatMovedAndKnowsAPublicAddress) {
  listener_moves_in_an_outage(false);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(WhatIsOwed, ANewcomerObeysNoKickThatWasLiftedBeforeItCame) {
  newcomer_hears_one_who_was_kicked(true);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(WhatIsOwed, ANewcomerObeysAKickThatStands) {
  newcomer_hears_one_who_was_kicked(false);
  EXPECT_EQ(violations(), (Counts{{"wrong_media", 1}}));
}

TEST_F(WhatIsOwed, ARestartWithdrawsOneNoticeOfRecordingThoughNobodyAppliedIt) {
  observer.requested(now, 2, {1, RequestKind::kRecording, "on"});
  restart(2, Disk::kIntact);
  everyone_applies(kRecording, 2, {}, "off");
  EXPECT_EQ(violations(), Counts{});
  everyone_applies(kRecording, 2, {}, "off");
  EXPECT_EQ(violations(), (Counts{{"duplicate", 1}}));
}

TEST_F(WhatIsOwed, ARestartWithdrawsNoNoticeThatWasNeverAskedFor) {
  observer.requested(now, 2, {1, RequestKind::kRecording, "off"});
  restart(2, Disk::kIntact);
  for (int times = 0; times < 2; ++times) everyone_applies(kRecording, 2, {}, "off");
  EXPECT_EQ(violations(), (Counts{{"duplicate", 1}}));
}

}  // namespace
}  // namespace lanternhall::check
