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

TEST_F(ACleanCall, ThatHasSeenAScanSitsOutTheNextMinutesLater) {
  call.run_for(10s);
  EXPECT_EQ(takeovers_in_a_scan(), 0U);
  call.run_for(2min);
  EXPECT_EQ(takeovers_in_a_scan(), 0U);
}

TEST_F(ACleanCall, WhoseMembersHaveJustLostBurstsSitsOutTheRootsFirst) {
  call.run_for(10s);
  call.mark();
  for (const std::string name : {"bo", "cy", "di", "eve"}) {
    call.impair({name}, {.loss = {.share = 1}}, 65ms);
    call.run_for(200ms);
  }
  call.impair({"ada"}, {.loss = {.share = 1}}, 300ms);
  call.run_for(2s);

  EXPECT_EQ(call.count("", TraceKind::kRootBegan), 0U);
}

}  // namespace
}  // namespace lanternhall::story
