#include "stories/lost_calls.h"
#include "stories/open_microphones.h"

// Open bugs by which a member waits, or hears late. Each test fails once its bug is mended.
namespace lanternhall::story {
namespace {

// Each NAT lets in only those whom its member has sent to, and nothing can bring the new address.
TEST(MoveInAnOutage, MembersBehindNatsCannotTellItFromADeath) {
  for (const NatKind adas : {NatKind::kNone, NatKind::kCone}) {
    play_unchecked({.video_kbps = 0}, [&](Story& call) {
      call.join("ada", {.nat = adas});
      call.join("cy", {.nat = NatKind::kCone});
      call.run_for(5s);
      call.set_rendezvous_up(false);
      call.run_for(5s);
      ASSERT_GT(voice_in_time(call, "cy", call.now() - 5s), 0.5);
      call.roam("cy", 100ms);
      call.run_for(1s);
      const uint64_t received = call.stats("ada").counters.datagrams_received;
      const Rule& calls = call.watch(kEverything).from("cy");
      call.run_for(20s);
      const Time since = call.now();
      call.run_for(5s);

      EXPECT_GT(calls.hits(), 0U);
      EXPECT_EQ(call.stats("ada").counters.datagrams_received > received, adas == NatKind::kNone);
      EXPECT_EQ(voice_in_time(call, "cy", since) > 0.5, adas == NatKind::kNone);
      call.set_rendezvous_up(true);
      EXPECT_TRUE(call.settle(40s));
    });
  }
}

const LinkKind kFar{.name = "far", .up_kbps = 15e3, .down_kbps = 1e5, .delay_ms = 260};

TEST(KnownIssue, AFarRootHandsOverToTheOnlyNearMember) {
  play_unchecked({.video_kbps = 0}, [](Story& call) {
    call.join("ada", {.link = kFar});
    for (const char* name : {"bo", "cy"}) call.arrive(name, {.link = kFar});
    call.arrive("near");
    call.run_for(40s);
    ASSERT_EQ(call.stats("near").members.size(), 4U);

    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call.stats("near").depth, 0U), "depth");
  });
}

}  // namespace
}  // namespace lanternhall::story
