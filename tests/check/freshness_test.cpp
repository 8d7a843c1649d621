#include "check/scripted_call.h"

namespace lanternhall::check {
namespace {

using enum TraceKind;

class LateAudio : public ScriptedCall {
 protected:
  // p3 gets every audio packet, this old. Its parent's heartbeats come too.
  void play_late(Duration age, Duration length) {
    starve({3}, age);
    for (const Time end = now + length - age; now < end; starve({3}, kAudioInterval)) {
      admit(1, 0, 1);
      admit(3, 1, 1);
      deliver(3, {.captured = now - age, .number = audio_number_at(now - age), .speaker = speaker});
    }
  }
  void set_link(NodeId node, Access access) {
    access.up_kbps = 10'000;
    observer.set_access(now, node, access);
  }
};

TEST_F(LateAudio, IsMediaUpTo400Milliseconds) {
  play_late(400ms, 10s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(LateAudio, IsNoMediaAfterThat) {
  play_late(420ms, 5900ms);
  play(1s);
  EXPECT_EQ(violations(), Counts{});
  play_late(420ms, 10s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(LateAudio, IsNotMadeUpForByTimelyVideo) {
  for (uint32_t frame = 0; frame < 70; ++frame) {
    deliver(3, {.captured = now, .number = 10'000 + frame, .kind = MediaKind::kVideo});
    starve({3}, 100ms);
  }
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(LateAudio, CountsWhereTheListenersOwnPathIsTooLong) {
  set_link(3, {.delay = 420ms});
  play_late(500ms, 10s);
  EXPECT_EQ(violations(), Counts{});
  starve({3}, 7s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}, {"silent_failure", 1}}));
}

TEST_F(LateAudio, CountsBehindSomeoneElsesQueueAndOnlySoLong) {
  set_link(0, {.waits = {.up = 500ms}});
  play_late(500ms, 10s);
  set_link(0, {});
  set_link(3, {.waits = {.down = 500ms}});
  play_late(500ms, 10s);
  EXPECT_EQ(violations(), Counts{});
  set_link(3, {});
  play_late(500ms, 8s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(LateAudio, CountsWhereEveryTreeIsTooSlowButNotWhereOnlyThisOneIs) {
  for (NodeId node = 0; node < kNodes; ++node) set_link(node, {.delay = 110ms});
  play_late(500ms, 10s);
  EXPECT_EQ(violations(), Counts{});
  EXPECT_THAT(results.excused, testing::ElementsAre(testing::Pair(testing::HasSubstr("late"), 1)));
  for (NodeId node = 0; node < kNodes; ++node) set_link(node, {.delay = node == 1 ? 250ms : 0ms});
  play_late(500ms, 8s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(LateAudio, IsNotExcusedByATripToTheRootWhenTheRootSpeaks) {
  for (NodeId node = 0; node < kNodes; ++node) set_link(node, {.delay = 80ms});
  play_late(500ms, 8s);
  EXPECT_EQ(violations(), (Counts{{"orphaned", 1}}));
}

TEST_F(LateAudio, OverASecondOldIsNoWordFromTheRootAndNorAreTheHeartbeatsWithIt) {
  set_link(3, {.delay = 1s});
  play_late(900ms, 10s);
  EXPECT_EQ(violations(), Counts{});
  play(1s);
  play_late(1100ms, 10s);
  EXPECT_EQ(violations(), (Counts{{"silent_failure", 1}}));
}

TEST_F(LateAudio, NeedsNoMoreThanSayingSo) {
  set_link(3, {.delay = 1s});
  play_late(1100ms, 5s);
  say(3, PeerState::kDisconnected);
  play_late(1100ms, 10s);
  EXPECT_EQ(violations(), Counts{});
}

TEST_F(LateAudio, ThatWasAlreadyStaleAtTheRootMustBeReportedByEachListener) {
  observer.floor_passed(now, 0, speaker = 2);
  set_link(2, {.waits = {.up = 2s}});
  say(2, PeerState::kDisconnected);
  starved = {0, 1, 3, 4};
  play(2s);
  for (const Time end = now + 10s; now < end; play(kAudioInterval)) {
    const Time captured = now - 1500ms;
    for (const NodeId node : starved) {
      deliver(node, {.captured = captured, .number = audio_number_at(captured), .speaker = 2});
    }
  }
  EXPECT_EQ(results.violations[static_cast<size_t>(Violation::kSilentFailure)].count, 4);
}

}  // namespace
}  // namespace lanternhall::check
