#include "stories/open_microphones.h"

// Bursts of loss that now and then last a second, in a call where nobody dies until the end.
namespace lanternhall::story {
namespace {

struct Changes {
  size_t hosts = 0;
  size_t roots = 0;
};

Changes changes_in_half_an_hour(const Names& struck) {
  Changes changes;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Story call({.seed = seed, .video_kbps = 0});
    call.join("ada", {.link = kFibre});
    call.join_all(numbered(4));
    call.run_for(3s);
    call.mark();
    call.impair(struck, {.loss = {.share = 0.15, .burst_ms = 200}});
    call.run_for(10min);
    changes.hosts += call.count("", TraceKind::kHostBegan);
    changes.roots += call.count("", TraceKind::kRootBegan);
    call.kill(call.host());
    EXPECT_TRUE(call.run_until([&] { return !call.host().empty(); }, 6s));
    call.run_for(7s);
  }
  return changes;
}

TEST(LongBursts, OnEveryLinkSetOffNoStorm) {
  const Changes changes = changes_in_half_an_hour({"ada", "m0", "m1", "m2", "m3"});
  EXPECT_LE(changes.hosts, 15U);
  EXPECT_LE(changes.roots, 15U);
}

TEST(LongBursts, OnTheStrongestLinkDoNotBringTheRootBackAgainAndAgain) {
  const Changes changes = changes_in_half_an_hour({"ada"});
  EXPECT_LE(changes.hosts, 15U);
  EXPECT_LE(changes.roots, 15U);
}

}  // namespace
}  // namespace lanternhall::story
