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

bool page_behind_a_symmetric_nat_joins(uint64_t seed, bool open_page_hosts) {
  bool joined = false;
  play_unchecked({.seed = seed, .video_kbps = 0, .has_pages = true}, [&](Story& call) {
    if (open_page_hosts) call.join("open", {.client = Client::kTab});
    call.join_all(numbered(10), {.nat = NatKind::kCone, .client = Client::kTab});
    if (!open_page_hosts) call.join("open", {.client = Client::kTab});
    call.run_for(5s);
    call.arrive("new", {.nat = NatKind::kSymmetric, .client = Client::kTab});
    joined = call.run_until([&] { return !call.parent("new").empty(); }, 6s);
  });
  return joined;
}

// A page cannot tell that it has no NAT, so the rendezvous may name only pages that have one.
TEST(KnownIssue, APageBehindASymmetricNatFindsTheOnlyPageWithoutANat) {
  EXPECT_TRUE(page_behind_a_symmetric_nat_joins(1, true));
  bool joined = true;
  for (uint64_t seed = 1; seed <= 20 && joined; ++seed)
    joined = page_behind_a_symmetric_nat_joins(seed, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(joined), "joined");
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

TEST(KnownIssue, ALateMemberClimbsThoughFarMembersHoldAllOfTheRootsSlots) {
  play_unchecked({.video_kbps = 0}, [](Story& call) {
    call.join_all({"ada", "bo", "cy"}, {.max_children = 2});
    call.join("di", {.max_children = 1});
    call.run_for(10s);
    ASSERT_EQ(call.stats("di").depth, 2U);
    // A leap would pass for their death.
    for (int step = 0; step < 30; ++step) {
      for (const char* name : {"bo", "cy"}) call.impair({name}, {.delay_ms = 10});
      call.run_for(100ms);
    }
    call.run_for(15s);
    const Time since = call.now();
    call.run_for(5s);
    ASSERT_GT(call.diary("di").arrivals.back().stamp.captured, since);

    EXPECT_NONFATAL_FAILURE(EXPECT_GT(voice_in_time(call, "di", since), 0.5), "voice_in_time");
  });
}

}  // namespace
}  // namespace lanternhall::story
