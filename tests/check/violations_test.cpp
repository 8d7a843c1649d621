#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using Violations = ScriptedCall;
using enum TraceKind;

TEST_F(Violations, NoneInAHealthyCallWithAMoveAndAChat) {
  trace(3, kAttemptBegan, 2, 2);
  trace(2, kSlotGranted, 3, 2, 1);
  trace(2, kSlotGranted, 3, 2, 1);
  trace(3, kAttemptProbing, 2, 2);
  trace(3, kAttemptCommitting, 2, 2);
  trace(2, kFeedSent, 3, 2);
  admit(3, 1, 1);
  trace(3, kSwapped, 2, 2);
  admit(3, 2, 2);
  request_chat(3, 1, "hello");
  for (NodeId node = 0; node < kNodes; ++node) apply_chat(node, 1, 3, "hello");
  observer.on_event(now, 3, Acked{1, 1});
  finish();
  EXPECT_EQ(violations(), Counts{});
  EXPECT_EQ(results.handoffs, 1);
  EXPECT_EQ(results.events_acked, 1);
}

TEST_F(Violations, TwoParentsWhenACandidateIsAdmittedBeforeTheSwap) {
  trace(3, kAttemptBegan, 2, 2);
  admit(3, 2, 2);
  EXPECT_EQ(violations(), (Counts{{"two_parents", 1}}));
  const Example& example = results.violations[0].examples.at(0);
  EXPECT_EQ(example.call, 7);
  EXPECT_EQ(example.reason,
            "p3 admitted from p2 (generation 1.2) while its parent was p1 (generation 1.1)");
}

TEST_F(Violations, StaleForwardUnderAnOlderEpoch) {
  admit(3, 1, 1, 2);
  admit(3, 1, 1, 1);
  EXPECT_EQ(violations(), (Counts{{"stale_forward", 1}}));
}

TEST_F(Violations, StaleForwardUnderTheSameParentsOlderGeneration) {
  attach(3, 1, 2);
  admit(3, 1, 2);
  admit(3, 1, 1);
  EXPECT_EQ(violations(), (Counts{{"stale_forward", 1}, {"revived", 1}}));
}

TEST_F(Violations, LoopWhenAPeerMovesUnderItsDescendant) {
  attach(4, 3, 2);
  attach(1, 4, 2);
  EXPECT_EQ(violations(), (Counts{{"loop", 1}}));
}

TEST_F(Violations, NoLoopThroughAnEdgeToAnEarlierRun) {
  restart(1, Disk::kIntact);
  attach(1, 3, 2);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Violations, OverbookedPastTheBelievedRoomUntilASlotIsFreed) {
  trace(2, kSlotGranted, 3, 2, 1);
  trace(2, kSlotFreed, 3, 2);
  trace(2, kSlotGranted, 4, 2, 1);
  EXPECT_EQ(violations(), Counts{});
  trace(2, kSlotGranted, 1, 2, 1);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Violations, OverbookedPastMaxChildrenWhateverTheParentBelieves) {
  for (const NodeId child : {0, 1, 3, 4}) trace(2, kSlotGranted, child, 2, 100);
  EXPECT_EQ(violations(), (Counts{{"overbooked", 1}}));
}

TEST_F(Violations, RevivedAfterAnAbort) {
  trace(3, kAttemptBegan, 2, 2);
  trace(3, kAttemptAborted, 2, 2);
  trace(3, kSwapped, 2, 2);
  EXPECT_EQ(violations(), (Counts{{"revived", 1}}));
}

TEST_F(Violations, RevivedAfterANewerSwap) {
  trace(3, kAttemptBegan, 2, 2);
  attach(3, 0, 3);
  trace(3, kSwapped, 2, 2);
  EXPECT_EQ(violations(), (Counts{{"revived", 1}}));
}

TEST_F(Violations, RevivedAcrossARestart) {
  restart(3, Disk::kEmpty);
  trace(3, kAttemptBegan, 2, 1);
  EXPECT_EQ(violations(), (Counts{{"revived", 1}}));
}

TEST_F(Violations, RevivedByAParentThatHadFreedTheSlot) {
  trace(2, kSlotGranted, 3, 2, 3);
  trace(2, kSlotFreed, 3, 2);
  trace(2, kFeedSent, 3, 2);
  trace(2, kSlotGranted, 3, 2, 3);
  EXPECT_EQ(violations(), (Counts{{"revived", 2}}));
}

TEST_F(Violations, TwoHostsInOneTerm) {
  trace_term(1, kHostBegan, 1);
  EXPECT_EQ(violations(), (Counts{{"two_hosts", 1}}));
}

TEST_F(Violations, OrphanedWithoutMediaThoughItSaysSo) {
  starve({3}, 5s);
  say(3, PeerState::kDisconnected);
  starve({3}, 10s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
  EXPECT_EQ(results.disconnected, 1);
  EXPECT_EQ(results.cut_off, 0);
}

TEST_F(Violations, OrphanedWithoutAParent) {
  trace(3, kParentDropped, 1, 1);
  play(7s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(Violations, TheSixSecondsAreExactBetweenTicks) {
  starve({3}, 5980ms);
  play(1s);
  EXPECT_EQ(violations(), Counts{});
  starve({3}, 6s);
  play(1s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}, {"silent_failure", 1}}));
}

TEST_F(Violations, SilentFailureEvenWhenCutOff) {
  observer.set_access(now, 3, {.up_kbps = 10'000, .side = 1});
  starve({3}, 10s);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(Violations, SilentFailureOnlySixSecondsAfterItTakesBackDisconnected) {
  observer.set_access(now, 3, {.up_kbps = 10'000, .side = 1});
  say(3, PeerState::kDisconnected);
  play(100ms);
  starve({3}, 10s);
  say(3, PeerState::kConnected);
  starve({3}, 5900ms);
  EXPECT_EQ(violations(), Counts{});
  starve({3}, 200ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(Violations, SilentFailureThoughAStarvedParentSendsHeartbeats) {
  observer.set_access(now, 3, {.up_kbps = 10'000, .side = 1});
  observer.set_access(now, 1, {.up_kbps = 10'000, .side = 1});
  say(1, PeerState::kDisconnected);
  for (int beat = 0; beat < 70; ++beat) {
    admit(3, 1, 1);
    starve({1, 3}, 100ms);
  }
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(Violations, SilentFailureCountsFromWhenTheHostSentWhatWasStillOnItsWay) {
  for (const NodeId node : {1, 3}) observer.set_access(now, node, {.up_kbps = 10'000, .side = 1});
  say(1, PeerState::kDisconnected);
  starve({1, 3}, 2s);
  trace_term(0, kOriginated, 1);
  admit(1, 0, 1);
  starve({1, 3}, 500ms);
  admit(3, 1, 1);
  starve({1, 3}, 5400ms);
  EXPECT_EQ(violations(), Counts{});
  admit(3, 1, 1);
  starve({1, 3}, 300ms);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

// p3 hears nothing for 2 s. Then the host's packet reaches its parent p1, which is about to die.
class DyingParent : public ScriptedCall {
 protected:
  DyingParent() {
    observer.set_access(now, 3, {.up_kbps = 10'000, .side = 1});
    trace(1, kSlotGranted, 3, 1, 3);
    trace(1, kSlotGranted, 4, 1, 3);
    trace(1, kFeedSent, 3, 1);
    starve({1, 3}, 2s);
    trace_term(0, kOriginated, 1);
    admit(1, 0, 1);
  }

  void die() {
    observer.stopped(now, 1);
    starve({1, 3}, 300ms);
  }
  // The count comes within a tick of the 6 s.
  void expect_silent_failure_in(Duration left) {
    starve({1, 3}, left);
    EXPECT_EQ(violations(), Counts{});
    starve({1, 3}, CallObserver::kTickInterval);
    EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
  }
};

TEST_F(DyingParent, WhatItPassedOnCountsFromWhenTheHostSentIt) {
  trace(1, kFeedSent, 3, 1);
  die();
  admit(3, 1, 1);
  expect_silent_failure_in(5700ms);
}

TEST_F(DyingParent, WhatItPassedOnCountsForNothingIfItNeverArrives) {
  trace(1, kFeedSent, 3, 1);
  die();
  expect_silent_failure_in(3700ms);
}

TEST_F(DyingParent, AnEarlierDatagramDoesNotBringWhatItPassedOnlyToAnother) {
  trace(1, kFeedSent, 4, 1);
  die();
  admit(3, 1, 1);
  expect_silent_failure_in(3700ms);
}

TEST_F(DyingParent, AnEarlierDatagramDoesNotBringWhatItSentUnderAnotherGeneration) {
  trace(1, kSlotGranted, 3, 2, 3);
  trace(1, kFeedSent, 3, 2);
  die();
  admit(3, 1, 1);
  expect_silent_failure_in(3700ms);
}

TEST_F(DyingParent, ItsNextRunAddsNothingToWhatItPassedOn) {
  trace(1, kFeedSent, 3, 1);
  die();
  observer.started(now, 1, Disk::kIntact);
  attach(1, 0, 2);
  trace_term(0, kOriginated, 1);
  admit(1, 0, 2);
  admit(3, 1, 1);
  expect_silent_failure_in(5700ms);
}

TEST_F(Violations, NoneForAPausedPeerOrASoleSpeakerThatIsFed) {
  observer.set_paused(now, 3, true);
  observer.floor_passed(now, 0, speaker = 2);
  for (int beat = 0; beat < 100; ++beat) {
    admit(2, 0, 1);
    starve({3}, 100ms);
  }
  observer.set_paused(now, 3, false);
  play(1s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Violations, AHostIsOrphanedOnlyByASpeakerThatItHasAPathTo) {
  const auto host_alone = [&] {
    for (int beat = 0; beat < 70; ++beat) {
      trace_term(0, kOriginated, 1);
      admit(2, 0, 1);
      starve({0}, 100ms);
    }
  };
  observer.floor_passed(now, 0, speaker = 4);
  observer.set_access(now, 4, {.up_kbps = 10'000, .side = 1});
  say(4, PeerState::kDisconnected);
  host_alone();
  EXPECT_EQ(violations(), Counts{});
  observer.set_access(now, 4, {.up_kbps = 10'000});
  observer.floor_passed(now, 0, speaker = 2);
  host_alone();
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(Violations, NoneForASpeakerWhoseFeedCameAndWentBetweenTwoTicks) {
  observer.floor_passed(now, 0, speaker = 2);
  play(4020ms);
  admit(2, 0, 1);
  trace(2, kParentDropped, 0, 1);
  play(1s);
  attach(2, 0, 2);
  play(4s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Violations, APeerThatWakesNeedsNoRendezvousToFindItsCall) {
  observer.set_rendezvous_up(now, false);
  observer.set_paused(now, 3, true);
  starve({3}, 1s);
  observer.set_paused(now, 3, false);
  say(3, PeerState::kDisconnected);
  starve({3}, 7s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(Violations, AnOrphanThatCanLearnNoAddressIsExcusedOnlyOnRequestAndOnlySoLong) {
  observer.set_rendezvous_up(now, false);
  for (NodeId node = 0; node < kNodes; ++node) {
    observer.set_access(now, node, {.nat = Nat::kCone, .up_kbps = 10'000, .address = node == 3});
  }
  say(3, PeerState::kDisconnected);
  starve({3}, 7s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
  play(100ms);
  observer.excuse_lost_addresses();
  starve({3}, 20s);
  observer.set_rendezvous_up(now, true);
  starve({3}, 5s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
  EXPECT_THAT(results.excused, testing::ElementsAre(testing::Pair(testing::_, 1)));
  starve({3}, 2s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 2}}));
}

TEST_F(Violations, AJoinOrALeaveIsLostIfTheLogEndsBeforeIt) {
  observer.on_event(now, 1, Applied{1, EventKind::kJoin, name(3)});
  observer.on_event(now, 1, Applied{2, EventKind::kLeave, name(4)});
  for (NodeId node = 0; node < kNodes; ++node) say(node, PeerState::kDisconnected);
  finish();
  EXPECT_EQ(violations(), (Counts{{"acked_lost", 2}}));
}

class AckedChat : public ScriptedCall {
 protected:
  AckedChat() {
    request_chat(3, 1, "kept");
    request_chat(4, 1, "other");
    observer.on_event(now, 3, Acked{1, 5});
  }
};

TEST_F(AckedChat, IsLostIfAnotherEventTakesItsIndex) {
  restart(1, Disk::kEmpty);
  restart(3, Disk::kEmpty);
  apply_chat(2, 5, 4, "other");
  EXPECT_EQ(violations(), (Counts{{"acked_lost", 1}}));
}

TEST_F(AckedChat, IsLostIfTheLogEndsBeforeIt) {
  for (NodeId node = 0; node < kNodes; ++node) apply_chat(node, 4, 4, "other");
  finish();
  EXPECT_EQ(violations(), (Counts{{"acked_lost", 1}}));
}

TEST_F(AckedChat, MayGoWithTwoVotersDisks) {
  restart(1, Disk::kEmpty);
  restart(2, Disk::kOld);
  apply_chat(2, 5, 4, "other");
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Violations, OrderWhenPeersDifferAtAnIndex) {
  request_chat(1, 1, "a");
  request_chat(1, 2, "b");
  apply_chat(2, 1, 1, "a");
  apply_chat(3, 1, 1, "b");
  EXPECT_EQ(violations(), (Counts{{"order", 1}}));
}

TEST_F(Violations, GapWithinARunAndAcrossARestartWithTheDisk) {
  for (const char* text : {"1", "3", "5", "9"}) request_chat(1, std::stoi(text), text);
  apply_chat(2, 1, 1, "1");
  apply_chat(2, 3, 1, "3");
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
  restart(2, Disk::kIntact);
  apply_chat(2, 3, 1, "3");
  restart(2, Disk::kIntact);
  apply_chat(2, 5, 1, "5");
  restart(2, Disk::kEmpty);
  apply_chat(2, 9, 1, "9");
  EXPECT_EQ(violations(), (Counts{{"gap", 2}}));
}

TEST_F(Violations, GapAfterAnOldDiskUnlessThatIsFromBeforeThePeerWasInTheCall) {
  for (const char* text : {"1", "5"}) request_chat(1, std::stoi(text), text);
  for (NodeId node = 0; node < kNodes; ++node) apply_chat(node, 1, 1, "1");
  play(kOldDiskAge + 1s);
  restart(4, Disk::kOld);
  apply_chat(4, 5, 1, "5");
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
  restart(4, Disk::kEmpty);
  apply_chat(4, 1, 1, "1");
  restart(4, Disk::kOld);
  apply_chat(4, 5, 1, "5");
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
}

TEST_F(Violations, GapWhenANewcomerStartsPastItsOwnJoin) {
  observer.on_event(now, 0, Applied{1, EventKind::kJoin, name(4)});
  request_chat(1, 1, "a");
  apply_chat(4, 2, 1, "a");
  EXPECT_EQ(violations(), (Counts{{"gap", 1}}));
}

TEST_F(Violations, DuplicateRequest) {
  request_chat(1, 1, "once");
  apply_chat(2, 1, 1, "once");
  apply_chat(2, 2, 1, "once");
  EXPECT_EQ(violations(), (Counts{{"duplicate", 1}}));
}

TEST_F(Violations, DuplicatePacket) {
  deliver(2, audio_stamp());
  const uint32_t next_frame = frame_number_at(now, kFps) + 1;
  Stamp video{.captured = now, .number = next_frame, .parts = 200, .kind = MediaKind::kVideo};
  for (const uint16_t part : {1, 65, 1, 65}) {
    video.part = part;
    deliver(2, video);
  }
  video.number = 3;
  deliver(2, video);
  EXPECT_EQ(violations(), (Counts{{"duplicate", 4}}));
}

TEST_F(Violations, WrongMediaForAnyChangedByteLengthOrSpeaker) {
  std::array<uint8_t, 80> payload{};
  write_synthetic(audio_stamp(), payload);
  for (uint8_t& byte : payload) {
    byte ^= 1;
    observer.on_deliver(now, 2, read_delivery(id(0), {.payload = payload}));
    byte ^= 1;
  }
  observer.on_deliver(now, 2, read_delivery(id(0), {.payload = std::span(payload).first(79)}));
  observer.on_deliver(now, 2, read_delivery(id(1), {.payload = payload}));
  EXPECT_EQ(violations(), (Counts{{"wrong_media", 82}}));
}

TEST_F(Violations, WrongMediaOnlyWhereAndWhileAMuteIsApplied) {
  observer.requested(now, 1, {1, RequestKind::kMute, name(0)});
  observer.requested(now, 1, {2, RequestKind::kUnmute, name(0)});
  observer.on_event(now, 2, Applied{1, EventKind::kMute, name(1), name(0)});
  play(40ms);
  observer.on_event(now, 2, Applied{2, EventKind::kUnmute, name(1), name(0)});
  play(1s);
  EXPECT_EQ(violations(), (Counts{{"wrong_media", 2 + kParts}}));
}

TEST_F(Violations, NoneForAMuteWhoseEndIsLearntAfterARunsFirstEvent) {
  observer.requested(now, 1, {1, RequestKind::kMute, name(0)});
  observer.requested(now, 1, {2, RequestKind::kUnmute, name(0)});
  observer.on_event(now, 0, Applied{1, EventKind::kMute, name(1), name(0)});
  observer.on_event(now, 2, Applied{3, EventKind::kJoin, name(2)});
  observer.on_event(now, 0, Applied{2, EventKind::kUnmute, name(1), name(0)});
  play(40ms);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(Violations, WrongMediaForAMuteThatCameBeforeARunsFirstEvent) {
  observer.requested(now, 1, {1, RequestKind::kMute, name(0)});
  observer.on_event(now, 0, Applied{1, EventKind::kMute, name(1), name(0)});
  play(40ms);
  EXPECT_EQ(violations(), Counts{});
  observer.on_event(now, 2, Applied{2, EventKind::kJoin, name(2)});
  play(40ms);
  EXPECT_EQ(violations(), (Counts{{"wrong_media", 2 + kParts}}));
}

TEST_F(Violations, OfARemotePeerCountOnlyIfItsMachineIsLost) {
  for (const NodeId node : {5, 6}) {
    add_peer(node, false);
    attach(node, 0, 1);
    trace(node, kAttemptBegan, 2, 1);
  }
  observer.lost(now, 6);
  finish();
  EXPECT_EQ(violations(), (Counts{{"revived", 1}}));
}

}  // namespace
}  // namespace lanternhall::check
