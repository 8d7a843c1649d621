#include "open_microphones.h"

// Audio passes each parent's link twice, so a far member must not make it late for those below.
namespace lanternhall::story {
namespace {

const LinkKind kSatellite{.name = "satellite", .up_kbps = 1e5, .down_kbps = 3e5, .delay_ms = 260};

void expect_the_near_to_hear_each_other(Story& call) {
  call.give_floor("bo");
  const Time since = call.now();
  call.run_for(15s);
  EXPECT_GT(voice_in_time(call, "cy", since), 0.98);
  EXPECT_NE(call.host(), "far");
}

TEST(AFarMember, HandsOverTheCallThatItHasFounded) {
  Story call({.video_kbps = 0});
  call.join("far", {.link = kSatellite});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(8s);
  expect_the_near_to_hear_each_other(call);
}

// Loss and a large call add more than a second, and audio must be back within six.
TEST(AFarMember, HandsOverAboutFourSecondsAfterItsPathsHaveGrown) {
  constexpr int kCalls = 6;
  Duration total{};
  for (uint64_t seed = 1; seed <= kCalls; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join_all(numbered(8));
    call.run_for(5s + 330ms * seed);
    call.mark();
    // A leap would pass for its death.
    for (int step = 0; step < 20; ++step) {
      call.impair({"m0"}, {.delay_ms = 15});
      call.run_for(25ms);
    }
    const Time since = call.now();
    ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kRootBegan) > 0; }));
    total += call.now() - since;
  }
  EXPECT_LT(total / kCalls, 4300ms);
}

TEST(AFarMember, OutclassesNobodyByItsUplink) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"}, {.link = kPhone});
  call.join("far", {.link = kSatellite});
  expect_the_near_to_hear_each_other(call);
}

TEST(AFarMember, KeepsTheCallAmongOthersAsFar) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 440});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(15s);
  EXPECT_EQ(call.count("", TraceKind::kTransferPhase), 0U);
}

TEST(AFarMember, LeavesAParentThatIsAsFarForANearOne) {
  Story call({.video_kbps = 0});
  call.join("ada", {.max_children = 2});
  call.join_all({"bo", "cy"}, {.max_children = 2});
  call.join("di", {.max_children = 0});
  call.run_for(10s);
  ASSERT_EQ(call.stats("di").depth, 2U);
  call.impair({call.parent("di"), "di"}, {.delay_ms = 300});
  call.run_for(5s);

  const Time since = call.now();
  call.run_for(5s);
  EXPECT_GT(voice_in_time(call, "di", since), 0.98);
}

}  // namespace
}  // namespace lanternhall::story
