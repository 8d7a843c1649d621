// What a listener's player would make of loss, and of the root's death.

#include "support/story.h"

namespace lanternhall::story {
namespace {

// Audio captured since then that came over 200 ms later than the median.
size_t too_late_to_play(const Story& call, const std::string& listener, Time since) {
  std::vector<Duration> delays;
  for (const Arrival& arrival : call.diary(listener).arrivals) {
    if (arrival.stamp.kind == MediaKind::kAudio && arrival.stamp.captured >= since) {
      delays.push_back(arrival.time - arrival.stamp.captured);
    }
  }
  std::ranges::sort(delays);
  return delays.end() - std::ranges::upper_bound(delays, delays.at(delays.size() / 2) + 200ms);
}

TEST(MissedSound, NoneIsLateOnHopsTooLongForAResend) {
  const Names everyone{"ada", "bo", "cy", "di"};
  Story call({.video_kbps = 0, .rtt_same_region_ms = 100});
  call.join_all(everyone, {.link = kPhone});
  call.impair(everyone, {.loss = {.share = 0.1}});
  call.run_for(3s);
  const Time since = call.now();
  call.mark();
  call.run_for(20s);

  for (const std::string name : {"bo", "cy", "di"}) {
    EXPECT_EQ(too_late_to_play(call, name, since) + call.missed(name), 0U) << name;
  }
}

TEST(MissedSound, AShortBurstDoesNotTakeAPacketAndAllOfItsCopies) {
  LinkKind mobile = kPhone;
  mobile.loss = {.share = 0.01, .burst_ms = 25};
  Story call({.video_kbps = 0, .rtt_same_region_ms = 140});
  call.join("ada", {.link = kFibre});
  const Names listeners{"bo", "cy", "di", "eli"};
  call.join_all(listeners, {.link = mobile, .max_children = 0});
  call.run_for(10s);
  const Time since = call.now();
  call.run_for(90s);

  size_t late = 0;
  for (const std::string& name : listeners) late += too_late_to_play(call, name, since);
  EXPECT_LT(late, 25U) << "of 18,000";
}

// The floor passes to a member whose only way to the backup is its standby.
TEST(MissedSound, ASpeakerThatCannotReachTheNextRootLosesNoWord) {
  Story call({.rtt_same_region_ms = 30});
  call.join("ada", {.link = kFibre});
  call.join("bo", {.link = kFibre, .nat = NatKind::kCone});
  call.join("cy", {.link = kPhone});
  call.join("di", {.link = kPhone, .nat = NatKind::kSymmetric, .max_children = 0});
  call.join("eve", {.nat = NatKind::kCone});
  call.run_for(8s);
  const Time since = call.now();
  call.mark();
  call.give_floor("di");
  call.kill("ada");
  call.run_for(3s);

  EXPECT_EQ(too_late_to_play(call, "eve", since), 0U);
}

TEST(AnOldRoot, WhoseSpeakersHaveGoneOverDoesNotWaitToEaseTheirMedia) {
  Story call({.video_kbps = 0, .rtt_cross_region_ms = 120});
  call.join("ada");
  call.join("cy", {.region = "far"});
  call.join_all({"bo", "di"});
  call.give_floor("di");
  call.place("bo", "cy");
  call.mark();
  call.when("ada", kPlannedAttempt, [&] { call.lose(Channel::kMedia).to("ada"); });

  call.transfer_host("ada", "bo");
  call.run_for(5s);

  EXPECT_LT(call.gap("ada"), 300ms);
}

TEST(LostPackets, AreThoseThatNoRepairBrought) {
  Story call({.video_kbps = 0});
  call.join("ada");
  call.join("bo", {.max_children = 0});
  call.impair({"bo"}, {.loss = {.share = 0.1}}, 5s);
  call.run_for(6s);
  EXPECT_EQ(call.stats("bo").counters.packets_lost, 0U);

  call.mark();
  call.impair({"bo"}, {.loss = {.share = 1}}, 850ms);
  call.run_for(3s);

  EXPECT_GT(call.stats("bo").counters.packets_lost, 0U);
  EXPECT_GE(call.stats("bo").counters.packets_lost, call.missed("bo"));
  EXPECT_LE(call.stats("bo").counters.packets_lost, 850ms / check::kAudioInterval);
}

// Whatever is sent into a stall waits in the modem, ahead of the first audio that is still in time.
TEST(AStalledSpeaker, QueuesLittleButItsAudio) {
  const Names everyone{"ada", "bo", "cy", "di"};
  Story call({.rtt_same_region_ms = 100});
  call.join_all({"ada", "bo", "cy"});
  call.join("di", {.link = kPhone, .max_children = 0});
  call.give_floor("di");
  call.impair(everyone, {.loss = {.share = 0.1}});
  call.run_for(5s);
  call.lose(kEverything).to("di");
  call.run_for(200ms);
  const uint64_t before = call.stats("di").counters.bytes_sent;
  call.run_for(300ms);

  EXPECT_LT(call.stats("di").counters.bytes_sent - before, 9000U);
}

class ACleanCall : public testing::Test {
 protected:
  void SetUp() override {
    call.join_all({"ada", "bo", "cy", "di"});
    call.join("eve", {.max_children = 0});
    call.give_floor("di");
  }
  size_t takeovers_in_a_scan() {
    call.mark();
    call.pause("ada", 90ms);
    call.run_for(2s);
    return call.count("", TraceKind::kRootBegan);
  }

  Story call{{.video_kbps = 0}};
};

TEST_F(ACleanCall, ThatHasLongBeenSteadyReplacesADeadRootAtOnce) {
  call.run_for(35s);
  call.mark();
  call.kill("ada");
  call.run_for(2s);

  EXPECT_LT(call.gap("eve"), 100ms);
}

TEST(ACleanCallOnOneNetwork, MovesNobodyForAPauseOf50Ms) {
  LinkKind near = kFibre;
  near.delay_ms = 0.1;
  for (const Duration phase : {0ms, 7ms, 14ms}) {
    Story call({.video_kbps = 0, .rtt_same_region_ms = 1});
    call.join_all({"ada", "bo", "cy", "di"}, {.link = near});
    call.give_floor("di");
    call.run_for(35s + phase);
    call.mark();
    call.pause("ada", 50ms);
    call.run_for(1s);

    EXPECT_EQ(call.count("", TraceKind::kSwapped), 0U);
  }
}

TEST_F(ACleanCall, ThatHasSeenAScanSitsOutTheNextMinutesLater) {
  call.run_for(10s);
  EXPECT_EQ(takeovers_in_a_scan(), 0U);
  call.run_for(2min);
  EXPECT_EQ(takeovers_in_a_scan(), 0U);
}

TEST_F(ACleanCall, WhoseMembersHaveJustLostBurstsSitsOutTheRootsFirst) {
  call.run_for(10s);
  call.mark();
  for (const std::string name : {"bo", "cy", "di", "eve", "bo", "cy", "di", "eve"}) {
    call.impair({name}, {.loss = {.share = 1}}, 65ms);
    call.run_for(200ms);
  }
  call.impair({"ada"}, {.loss = {.share = 1}}, 300ms);
  call.run_for(2s);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 0U);
}

TEST_F(ACleanCall, WhoseRootHasLatelyLostTwoShortBurstsSitsOutALongOne) {
  call.run_for(10s);
  call.mark();
  call.lose(Channel::kFeed).from("ada").times(4 * 3);
  call.run_for(2s);
  call.lose(Channel::kFeed).from("ada").times(4 * 3);
  call.run_for(2200ms);
  call.impair({"ada"}, {.loss = {.share = 1}}, 200ms);
  call.run_for(2s);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 0U);
}

}  // namespace
}  // namespace lanternhall::story
