#include "open_microphones.h"
#include "stories/lost_calls.h"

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

TEST(AFarMember, HandsOverToTheOnlyNearMemberAndOnlyOnce) {
  const LinkKind far{.name = "far", .up_kbps = 15e3, .down_kbps = 1e5, .delay_ms = 260};
  for (const Names& others : {Names{"bo", "cy"}, {"bo"}, {"bo", "cy", "di", "eli"}}) {
    play_unchecked({.video_kbps = 0}, [&](Story& call) {
      call.join("ada", {.link = far});
      for (const std::string& name : others) call.arrive(name, {.link = far});
      call.arrive("near");
      call.run_for(40s);
      ASSERT_EQ(call.stats("near").members.size(), others.size() + 2);
      EXPECT_EQ(call.stats("near").depth, 0U) << others.size();

      call.mark();
      call.run_for(30s);
      EXPECT_EQ(call.count("", TraceKind::kTransferPhase), 0U) << others.size();
    });
  }
}

// Each has another as its nearest, but none would be a better root.
TEST(AFarMember, KeepsTheCallAmongOthersWhoAreFartherStill) {
  const auto at = [](double ms) {
    return Person{.link = {.name = "far", .up_kbps = 15e3, .down_kbps = 1e5, .delay_ms = ms}};
  };
  play_unchecked({.video_kbps = 0}, [&](Story& call) {
    call.join("ada");
    call.arrive("bo", at(220));
    for (const char* name : {"cy", "di"}) call.arrive(name, at(480));
    call.run_for(40s);
    EXPECT_EQ(call.count("", TraceKind::kTransferPhase), 0U);
  });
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
