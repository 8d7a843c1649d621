#include "check/report/figures.h"
#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

class Gaps : public ScriptedCall {
 protected:
  void kill(NodeId node) {
    observer.struck(now, 0, node, Blow::kRemoves);
    observer.stopped(now, node);
    starved.insert(node);
  }
  const EventResults& event() const { return results.events.at(0); }
  double longest_ms() const { return to_millis(event().gap_us.max); }
};

TEST_F(Gaps, AnUndisturbedPeerShowsOnePacketInterval) {
  observer.struck(now, 0, 1, Blow::kDisturbs);
  finish();
  EXPECT_EQ(event().victims, 1);
  EXPECT_EQ(event().gap_us.count(), 3);
  EXPECT_EQ(longest_ms(), 20);
  EXPECT_EQ(event().video_gap_us.max, 40'000);
  EXPECT_EQ(lost_media(event()), 0);
  const Quality quality = quality_of(all_groups(results));
  EXPECT_EQ(quality.frames_on_time, 1);
  EXPECT_EQ(quality.audio_on_time, 1);
  EXPECT_EQ(quality.freeze_s_per_peer_hour, 0);
  EXPECT_EQ(results.groups[0].frames_due, 4 * 20 * kFps);
}

TEST_F(Gaps, NothingIsDueFromAVacantFloor) {
  observer.floor_passed(now, 0, speaker = kNoNode);
  play(2s);
  observer.floor_passed(now, 0, speaker = 0);
  finish();
  EXPECT_NEAR(results.groups[0].frames_due, 4 * 18 * kFps, 4);
  EXPECT_EQ(results.groups[0].frozen_us, 0);
}

TEST_F(Gaps, MediaThatAMuteForbidsIsNotLostButWhatCameEarlierIs) {
  observer.struck(now, 0, 3, Blow::kDisturbs);
  starve({3}, 20ms);
  play(1s);
  starve({3}, 200ms);
  observer.requested(now, 1, {.id = 1, .kind = RequestKind::kMute, .target = name(0)});
  observer.on_event(now, 3, Applied{1, EventKind::kMute, name(1), name(0)});
  observer.floor_passed(now, 0, speaker = 2);
  finish();
  EXPECT_THAT(event().packets_due - event().packets_got, testing::AnyOf(1, 1 + kParts));
}

TEST_F(Gaps, ARelaysDeathAffectsItsSubtreeAndVideoWaitsForAKeyframe) {
  kill(1);
  starve({1, 2, 3, 4}, 600ms);
  finish();
  EXPECT_EQ(event().gap_us.count(), 2);
  EXPECT_EQ(longest_ms(), 620);
  EXPECT_EQ(event().video_gap_us.max, 2'040'000);
  EXPECT_DOUBLE_EQ(lost_media(event()).value_or(0), 0.1);
  EXPECT_EQ(results.groups[0].audio_due - results.groups[0].audio_on_time, 3 * 30);
  EXPECT_EQ(results.groups[0].frozen_us, 3 * 2'020'000);
  EXPECT_EQ(event().silent.at(EventResults::kLead / EventResults::kStep + 3), 2);
}

TEST_F(Gaps, AHostsDeathAffectsAllAndTheFloorCarriesOn) {
  kill(0);
  observer.floor_passed(now, 0, speaker = 2);
  starve({0, 1, 3, 4}, 900ms);
  play(5s);
  observer.finish(now);
  EXPECT_EQ(event().affected, 4);
  EXPECT_EQ(event().gap_us.count(), 3);  // the new speaker has no other floor to hear
  EXPECT_EQ(event().gap_us.quantile(0), 920'000);
}

TEST_F(Gaps, LateAndOldPacketsDoNotEndOne) {
  observer.struck(now, 0, 3, Blow::kDisturbs);
  starve({3}, 20ms);
  const Stamp overtaken = audio_stamp();
  play(20ms);
  starve({3}, 20ms);
  const Stamp late = audio_stamp();
  starve({3}, 200ms);
  deliver(3, overtaken);
  starve({3}, 200ms);
  deliver(3, late);
  starve({3}, 200ms);
  finish();
  EXPECT_EQ(longest_ms(), 640);
}

TEST_F(Gaps, OneThatOverlapsEitherEndOfTheWindowCountsWhole) {
  starve({3}, 1s);
  observer.struck(now, 0, 1, Blow::kDisturbs);
  starve({3}, 100ms);
  play(5800ms);
  starve({4}, 3s);
  play(100ms);
  starve({1}, 5s);
  finish();
  EXPECT_EQ(event().gap_us.quantile(0) / 1000, 20);
  EXPECT_NEAR(to_millis(event().gap_us.quantile(0.5)), 1120, 1120 / 64.0);
  EXPECT_EQ(longest_ms(), 3020);
}

TEST_F(Gaps, OnlyAPeerThatIsCutOffAndSaysSoLeavesTheSpread) {
  observer.struck(now, 0, 0, Blow::kDisturbs);
  isolate(3);
  isolate(4);
  starved = {2, 3, 4};
  play(3s);
  say(2, PeerState::kDisconnected);
  say(3, PeerState::kDisconnected);
  play(1s);
  observer.finish(now);
  EXPECT_EQ(event().disconnected, 2);
  EXPECT_EQ(event().cut_off, 1);
  EXPECT_EQ(event().gap_us.count(), 3);
  EXPECT_EQ(event().gap_us.quantile(0.5), 6'000'000);
}

TEST_F(Gaps, TheSixSecondsToSaySoCountFromWhenThePeerWasCutOff) {
  observer.struck(now, 0, 1, Blow::kDisturbs);
  play(3s);
  isolate(3);
  starved = {3};
  play(5s);
  say(3, PeerState::kDisconnected);
  finish();
  EXPECT_EQ(event().cut_off, 1);
  EXPECT_EQ(longest_ms(), 20);
}

TEST_F(Gaps, APeerThatSaysSoLaterThanThatStays) {
  observer.struck(now, 0, 1, Blow::kDisturbs);
  play(3s);
  isolate(3);
  starved = {3};
  play(6500ms);
  say(3, PeerState::kDisconnected);
  finish();
  EXPECT_EQ(event().cut_off, 0);
  EXPECT_GT(longest_ms(), 6000);
}

TEST_F(Gaps, BeingCutOffAfterTheWindowExcusesNoGapWithinIt) {
  observer.struck(now, 0, 1, Blow::kDisturbs);
  starved = {3};
  play(7s);
  isolate(3);
  play(1s);
  say(3, PeerState::kDisconnected);
  finish();
  EXPECT_GT(longest_ms(), 6000);
}

TEST_F(Gaps, APeerWithARootAndAHostButNoSpeakerInReachNeedSayNothing) {
  observer.floor_passed(now, 0, speaker = 4);
  observer.struck(now, 0, 0, Blow::kDisturbs);
  isolate(4);
  starved = {0, 1, 2, 3};
  observer.on_trace(now, 3, {.kind = TraceKind::kParentDropped});
  play(7s);
  observer.finish(now);
  EXPECT_EQ(event().gap_us.count(), 1) << "p3 has no root";
  EXPECT_THAT(results.excused, testing::Contains(testing::Pair(testing::HasSubstr("a gap"), 3)));
}

class Floods : public Gaps {
 protected:
  // Nobody gets the speaker's audio in time meanwhile.
  void queue_at(NodeId node, Duration queue, Duration length) {
    observer.set_access(now, node, {.up_kbps = 10'000, .waits = {queue, queue}});
    starve({1, 2, 3, 4}, length);
    observer.set_access(now, node, {.up_kbps = 10'000});
  }
};

TEST_F(Floods, OfOver400MillisecondsOnTheSpeakersUplinkAreNoGap) {
  observer.struck(now, 0, 0, Blow::kDisturbs);
  play(1s);
  queue_at(0, 350ms, 500ms);
  queue_at(0, 450ms, 3s);
  finish();
  EXPECT_LE(longest_ms(), 20);
}

TEST_F(Floods, ThatAreShorterOrElsewhereAre) {
  observer.struck(now, 0, 0, Blow::kDisturbs);
  queue_at(0, 400ms, 1s);
  queue_at(1, 1s, 2s);
  finish();
  EXPECT_EQ(longest_ms(), 3020);
}

TEST_F(Floods, DoNotHideWhatAPeerLackedBefore) {
  observer.struck(now, 0, 0, Blow::kDisturbs);
  starve({3}, 2s);
  queue_at(0, 500ms, 1s);
  finish();
  EXPECT_NEAR(longest_ms(), 2000, 100);
}

TEST_F(Floods, DoNotHideWhatAPeerLackedBehindAShortQueue) {
  observer.struck(now, 0, 0, Blow::kDisturbs);
  queue_at(0, 50ms, 4s);
  queue_at(0, 450ms, 200ms);
  finish();
  EXPECT_NEAR(longest_ms(), 4000, 150);
}

TEST_F(Floods, DoNotHideWhatAPeerLacksAfterwards) {
  observer.struck(now, 0, 0, Blow::kDisturbs);
  queue_at(0, 500ms, 1s);
  starve({3}, 2500ms);
  finish();
  EXPECT_NEAR(longest_ms(), 2000, 100);
}

TEST_F(Gaps, APeerThatGetsOnlyAudioNeverRecoversItsVideo) {
  observer.struck(now, 0, 3, Blow::kDisturbs);
  without_video = {3};
  finish();
  EXPECT_EQ(longest_ms(), 20);
  EXPECT_GT(event().video_gap_us.max, 20'000'000);
  EXPECT_EQ(quality_of(all_groups(results)).frames_on_time, 0.75);
}

TEST_F(Gaps, FramesAreDueWhileNobodySpeaks) {
  speaker = kNoNode;
  play(2s);
  speaker = 0;
  finish();
  EXPECT_EQ(quality_of(all_groups(results)).frames_on_time, 0.9);
}

TEST_F(Gaps, BlowsOfOneRoundGiveOneSampleAndLaterVictimsNone) {
  kill(1);
  starve({1, 3, 4}, 500ms);
  kill(3);
  finish();
  EXPECT_EQ(event().victims, 2);
  EXPECT_EQ(event().gap_us.count(), 1);
}

TEST_F(Gaps, ControlTrafficIsComparedWithTheFiveSecondsBefore) {
  for (int step = 0; step < 110; ++step) {
    if (step == 50) kill(4);
    const int each = step >= 65 && step < 75 ? 3 : 1;
    for (int i = 0; i < each; ++i) observer.on_control_received(now, 2);
    observer.on_control_received(now, 3);
    if (step < 50) observer.on_control_received(now, 4);
    play(100ms);
  }
  finish();
  EXPECT_EQ(event().control_peak, 30);
  EXPECT_EQ(control_peak_ratio(event()), 2);
}

TEST_F(Gaps, MovesCountContendersChangesAndFlaps) {
  for (const NodeId node : {1, 3, 4}) observer.struck(now, 0, node, Blow::kMoves);
  trace(1, TraceKind::kAttemptBegan, 2, 2);
  attach(3, 2, 2);
  attach(4, 2, 2);
  play(1s);
  attach(3, 1, 3, true);
  attach(4, 1, 3);
  play(11s);
  attach(4, 2, 4);
  finish();
  EXPECT_EQ(event().contenders.max, 3);
  EXPECT_EQ(event().parent_changes, 4);
  EXPECT_EQ(results.parent_changes, 5);
  EXPECT_EQ(results.flaps, 1);
}

using CutOff = ScriptedCall;

TEST_F(CutOff, NotForWantOfAMajority) {
  for (const NodeId voter : {1, 2}) observer.stopped(now, voter);
  EXPECT_FALSE(observer.is_cut_off(3));
}

TEST_F(CutOff, WithNoPathToAnyFloorsHolder) {
  for (const NodeId node : {1, 2, 3}) isolate(node);
  EXPECT_TRUE(observer.is_cut_off(3));
  EXPECT_FALSE(observer.is_apart(3));
  EXPECT_TRUE(observer.is_apart(0));
  observer.floor_passed(now, 0, 2);
  EXPECT_FALSE(observer.is_cut_off(3));
  EXPECT_TRUE(observer.is_cut_off(4));
}

TEST_F(CutOff, BeforeItsJoinWithoutAMajorityOfEachCouncilThatMayBeInForce) {
  const auto trace_voters = [&](TraceKind kind, uint64_t position, std::vector<MemberId> voters) {
    observer.on_trace(now, 0, {.kind = kind, .term = 1, .detail = position, .voters = voters});
  };
  observer.stopped(now, 4);
  restart(1, Disk::kIntact);
  EXPECT_FALSE(observer.is_cut_off(1));
  trace_voters(TraceKind::kVotersProposed, 5, {id(0), id(1), id(2), id(4)});
  trace_voters(TraceKind::kVotersProposed, 6, {id(0), id(1), id(2)});
  EXPECT_TRUE(observer.is_cut_off(1));
  trace_voters(TraceKind::kVotersChanged, 6, {id(0), id(1), id(2)});
  EXPECT_FALSE(observer.is_cut_off(1));
  restart(2, Disk::kIntact);
  EXPECT_TRUE(observer.is_cut_off(1));
  trace_term(2, TraceKind::kMayVote, 0);
  EXPECT_FALSE(observer.is_cut_off(1));
}

TEST_F(CutOff, BehindASymmetricNatOnlyOnceNobodyCanRelay) {
  for (NodeId node = 0; node < 3; ++node)
    observer.set_access(now, node, {Nat::kCone, false, 10'000});
  observer.set_access(now, 3, {Nat::kSymmetric, false, 10'000});
  EXPECT_FALSE(observer.is_cut_off(3));
  observer.set_paused(now, 4, true);
  EXPECT_TRUE(observer.is_cut_off(3));
}

TEST_F(CutOff, WhenNoTrueUplinkHasRoom) {
  for (const NodeId node : {0, 1, 2, 4}) observer.set_access(now, node, {.up_kbps = 40});
  EXPECT_TRUE(observer.is_cut_off(3));
}

}  // namespace
}  // namespace lanternhall::check
