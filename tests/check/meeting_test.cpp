#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using enum EventKind;

class Meetings : public ScriptedCall {
 protected:
  static constexpr NodeId kStranger = kNodes;

  Meetings() {
    for (NodeId node = 0; node < kNodes; ++node) {
      apply({.kind = kJoin, .from = name(node), .begins_meeting = node == 0});
      say(node, PeerState::kConnected);
    }
    observer.requested(now, 0, {1, RequestKind::kMute, name(4)});
    apply({.kind = kMute, .from = name(0), .target = name(4)});
    observer.on_event(now, 0, Acked{.request = 1, .index = index});
  }
  void apply(Applied event) {
    event.index = event.time_ms = ++index;
    for (NodeId node = 0; node < kNodes; ++node) observer.on_event(now, node, event);
  }
  void begin_next_meeting(bool ends_mute) {
    for (NodeId node = 0; node < kNodes; ++node)
      apply({.kind = kLeave, .from = name(node), .after_meeting = true});
    if (ends_mute)
      apply({.kind = kUnmute, .from = name(4), .target = name(4), .after_meeting = true});
    add_peer(kStranger);
    apply({.kind = kJoin, .from = name(kStranger), .begins_meeting = true});
  }
  void end_for_all() {
    observer.requested(now, 0, {2, RequestKind::kEnd});
    apply({.kind = kEnd, .from = name(0)});
    observer.on_event(now, 0, Acked{.request = 2, .index = index});
  }

  uint64_t index = 0;
};

TEST_F(Meetings, AnEndUnderAWorkingHostIsCaught) {
  EXPECT_EQ(violations(), Counts{});
  begin_next_meeting(false);
  EXPECT_EQ(violations(), (Counts{{"order", 1}}));
}

// Nobody is shown the first meeting's end until the second is over too.
class MeetingsSeenLate : public Meetings {
 protected:
  void second_meeting_ends_after(Duration vacancy) {
    observer.stopped(now, 0);
    idle(30s);
    observer.started(now, 0, Disk::kIntact);
    begin_hosting(0, 2);
    add_peer(kStranger);
    const uint64_t before = index;
    show(kStranger, before + kNodes + 1,
         {.kind = kJoin, .from = name(kStranger), .begins_meeting = true});
    idle(1s);
    observer.stopped(now, 0);
    idle(vacancy);
    for (NodeId node = 0; node < kNodes; ++node)
      show(1, before + 1 + node, {.kind = kLeave, .from = name(node), .after_meeting = true});
    show(kStranger, before + kNodes + 2,
         {.kind = kLeave, .from = name(kStranger), .after_meeting = true});
  }
  void show(NodeId node, uint64_t at, Applied event) {
    event.index = event.time_ms = at;
    observer.on_event(now, node, event);
  }
};

TEST_F(MeetingsSeenLate, MayEndAfterALongVacancy) {
  second_meeting_ends_after(30s);
  EXPECT_EQ(violations()["order"], 0);
}

TEST_F(MeetingsSeenLate, MayNotEndAfterAShortOne) {
  second_meeting_ends_after(5s);
  EXPECT_EQ(violations()["order"], 1);
}

// The people all say that they have no host.
class MeetingsThatAServiceHosts : public Meetings {
 protected:
  static constexpr NodeId kService = kNodes + 1;

  void meeting_ends(bool is_out_of_reach) {
    const Access access{
        .up_kbps = 10'000, .side = is_out_of_reach ? 1U : 0U, .keeps_servers = true};
    observer.add_member(kService, {.name = name(kService), .access = access, .is_service = true});
    observer.started(now, kService, Disk::kIntact);
    trace_term(0, TraceKind::kHostEnded, 1);
    trace_term(kService, TraceKind::kHostBegan, 2);
    observer.on_trace(now, kService,
                      {.kind = TraceKind::kVotersChanged, .term = 2, .voters = kKeeperAlone});
    for (NodeId node = 0; node < kNodes; ++node) say(node, PeerState::kDisconnected);
    idle(30s);
    begin_next_meeting(false);
  }

  static constexpr std::array kKeeperAlone{kKeeperId};
};

TEST_F(MeetingsThatAServiceHosts, MayEndIfItCanReachNobody) {
  meeting_ends(true);
  EXPECT_EQ(violations()["order"], 0);
}

TEST_F(MeetingsThatAServiceHosts, MayNotEndIfItCanReachAPerson) {
  meeting_ends(false);
  EXPECT_EQ(violations()["order"], 1);
}

TEST_F(Meetings, OneLostDiskOfThreeExcusesNoEarlyEnd) {
  observer.stopped(now, 0);
  observer.on_server_lost_disk(now + 1ms, 0, 3);
  play(1s);
  begin_next_meeting(false);
  EXPECT_EQ(violations()["order"], 1);
}

TEST_F(Meetings, TwoLostDisksOfThreeDo) {
  observer.stopped(now, 0);
  for (const size_t server : {0, 1}) observer.on_server_lost_disk(now + 1ms, server, 3);
  play(1s);
  begin_next_meeting(false);
  EXPECT_EQ(violations()["order"], 0);
}

TEST_F(Meetings, AMuteThatEndsThoughNobodySaidGoodbyeIsCaught) {
  begin_next_meeting(true);
  EXPECT_EQ(violations(), (Counts{{"order", 2}}));
}

TEST_F(Meetings, AMuteMayEndAtAnEndForAll) {
  end_for_all();
  begin_next_meeting(true);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Meetings, AMuteThatOutlivesAnEndForAllIsCaught) {
  end_for_all();
  begin_next_meeting(false);
  EXPECT_EQ(violations(), (Counts{{"order", 1}}));
}

TEST_F(Meetings, AMuteThatOutlivesEveryonesGoodbyeIsCaught) {
  for (NodeId node = 0; node < kNodes; ++node) {
    observer.leaving(now, node);
    apply({.kind = kLeave, .from = name(node)});
  }
  add_peer(kStranger);
  apply({.kind = kJoin, .from = name(kStranger), .begins_meeting = true});
  EXPECT_EQ(violations(), (Counts{{"order", 1}}));
}

TEST_F(Meetings, ALineThatIsStoredInALaterMeetingIsCaught) {
  request_chat(3, 1, "for the chair");
  play(2s);
  end_for_all();
  begin_next_meeting(true);
  apply({.kind = kJoin, .from = name(3)});
  apply({.kind = kChat, .from = name(3), .text = "for the chair"});
  observer.on_event(now, 3, Acked{.request = 1, .index = index});
  EXPECT_EQ(violations(), (Counts{{"outsider", 1}}));
}

TEST_F(Meetings, EarlierChatForANewcomerWhoFoundNobodyIsCaught) {
  request_chat(3, 1, "in confidence");
  const Applied line{
      .index = index + 1, .kind = kChat, .from = name(3), .text = "in confidence", .time_ms = 1};
  apply(line);
  observer.on_event(now, 3, Acked{.request = 1, .index = index});
  for (NodeId node = 0; node < kNodes; ++node) observer.stopped(now, node);
  add_peer(kStranger);
  observer.on_event(now, kStranger, line);
  observer.on_event(
      now, kStranger,
      Applied{.index = ++index, .kind = kJoin, .from = name(kStranger), .time_ms = 2});
  EXPECT_EQ(violations(), (Counts{{"outsider", 1}}));
}

TEST_F(Meetings, ANewcomerIsNotBoundByAMuteWhoseEndNobodyWasShown) {
  end_for_all();
  add_peer(kStranger);
  observer.on_event(now, kStranger,
                    Applied{.index = index + 7,
                            .kind = kJoin,
                            .from = name(kStranger),
                            .time_ms = 99,
                            .begins_meeting = true});
  speaker = 4;
  deliver(kStranger, audio_stamp());
  EXPECT_FALSE(violations().contains("wrong_media"));
  deliver(1, audio_stamp());
  EXPECT_TRUE(violations().contains("wrong_media"));
}

TEST_F(Meetings, UnknownIsAnAnswerOnlyForARunThatEnds) {
  for (const NodeId node : {3, 4}) {
    request_chat(node, 1, "hello");
    observer.on_event(now, node, Refused{1, "left the call", true});
  }
  say(4, PeerState::kLeft);
  play(200ms);
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
}

TEST_F(Meetings, ARunThatEndsMustHaveAnsweredEverything) {
  request_chat(3, 1, "hello");
  say(3, PeerState::kLeft);
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
}

}  // namespace
}  // namespace lanternhall::check
