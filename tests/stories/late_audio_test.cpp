#include "support/story.h"

// Members whose audio comes too late to be played.
namespace lanternhall::story {
namespace {

const Person kRoomForOne{.claimed_kbps = 1800};

TEST(LateAudio, MakesAMemberMoveUpUntilItCanHaveVideoInTime) {
  Story call({.video_kbps = 900, .rtt_same_region_ms = 160});
  call.join_all({"ada", "bo", "cy", "di"}, kRoomForOne);
  call.run_for(5s);
  ASSERT_EQ(call.stats("di").depth, 3U) << call.tree();
  call.mark();

  call.impair({"cy"}, {.delay_ms = 90}, 8s);
  call.run_for(7s);
  EXPECT_LT(call.stats("di").depth, 3U) << call.tree();
  EXPECT_LT(call.gap("di"), 1500ms);
  EXPECT_EQ(call.count("di", TraceKind::kSwapped), 1U);

  call.run_for(10s);
  call.mark();
  call.run_for(2s);
  EXPECT_EQ(call.missed("di"), 0U) << call.tree();
}

TEST(LateAudio, MakesAMemberTradePlacesWithAFarOneThatHoldsASlotOfTheRoots) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join_all({"ada", "bo", "cy"}, {.max_children = 2});
    call.join("di", {.max_children = 1});
    call.run_for(10s);
    ASSERT_EQ(call.stats("di").depth, 2U);
    call.mark();
    // A leap would pass for their death.
    for (int step = 0; step < 30; ++step) {
      for (const char* name : {"bo", "cy"}) call.impair({name}, {.delay_ms = 10});
      call.run_for(100ms);
    }
    call.run_for(15s);
    EXPECT_LT(call.gap("di"), 5s) << seed;
    for (const char* name : {"bo", "cy"}) EXPECT_LT(call.gap(name), 2s) << name << seed;
    call.mark();
    call.run_for(10s);

    for (const char* name : {"bo", "cy", "di"}) EXPECT_LT(call.gap(name), 100ms) << name << seed;
    EXPECT_EQ(call.count("", TraceKind::kSwapped), 0U) << call.tree();
  }
}

// Below bo, di would be three crossings from the root, which leaves no time for a fourth.
TEST(LateAudio, AMoveBetweenContinentsLeavesTimeForAFarSpeaker) {
  Story call({.rtt_cross_region_ms = 200});
  call.join("ada");
  call.join("bo", {.region = "east"});
  call.join("cy", {.region = "west"});
  call.join("di", {.region = "south", .max_children = 0});
  call.join("sam", {.region = "north", .max_children = 0});
  for (const std::string region : {"home", "east", "west", "south", "north"}) {
    call.join(region, {.region = region, .max_children = 0});
  }
  call.place("bo", "ada");
  call.place("cy", "ada");
  call.place("di", "cy");
  call.run_for(3s);
  call.mark();

  ASSERT_NE(call.await(call.move("cy")), Answer::kNone);
  call.give_floor("sam");
  call.run_for(3s);
  EXPECT_LT(call.gap("di"), 300ms) << call.tree();
}

TEST(LateAudio, DoesNotUndoARequestedMove) {
  Story call({.video_kbps = 900, .rtt_same_region_ms = 160});
  call.join_all({"ada", "bo", "cy", "di"});
  call.place("cy", "bo");
  call.place("di", "cy");

  call.impair({"cy"}, {.delay_ms = 90});
  call.run_for(5s);
  EXPECT_GT(call.gap("di"), 3s);
  EXPECT_EQ(call.parent("di"), "cy");
}

TEST(LateAudio, FromASpeakerFartherThanTheMapAllowsForMakesNobodyFlap) {
  Story call({.video_kbps = 900, .rtt_same_region_ms = 120});
  call.join("ada", {.claimed_kbps = 3000});
  call.join_all({"bo", "cy", "di", "eli", "fay"}, kRoomForOne);
  LinkKind satellite = kCable;
  satellite.delay_ms = 180;
  call.join("sam", {.link = satellite, .max_children = 0});
  call.give_floor("sam");
  call.run_for(10s);
  call.mark();

  call.run_for(120s);
  EXPECT_LT(
      call.count("", kPlannedAttempt) + call.count("", kRepairAttempt) + call.count("", kClaim),
      12U);
  for (const char* name : {"bo", "cy", "di", "eli", "fay"}) EXPECT_LT(call.gap(name), 100ms);
}

TEST(LateAudio, CostsNobodyVideoIfNoSeatWouldBeInTime) {
  Story call({.video_kbps = 900, .rtt_same_region_ms = 500});
  call.join("ada", kRoomForOne);
  call.join("bo", {.claimed_kbps = 3500});
  call.give_floor("bo");
  call.run_for(5s);
  call.join("cy", kRoomForOne);
  call.run_for(3s);
  call.mark();

  call.run_for(10s);
  EXPECT_EQ(call.parent("cy"), "bo");
  EXPECT_EQ(call.count("", TraceKind::kVideoWithheld), 0U);
}

}  // namespace
}  // namespace lanternhall::story
