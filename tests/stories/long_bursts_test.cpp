#include "stories/open_microphones.h"

// Bursts of loss that now and then last a second, in a call where nobody dies until the end.
namespace lanternhall::story {
namespace {

struct Changes {
  size_t hosts = 0;
  size_t roots = 0;
};

Changes changes_in_calls_of_ten_minutes(uint64_t calls, const Names& struck) {
  Changes changes;
  for (uint64_t seed = 1; seed <= calls; ++seed) {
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

// One call has from none to nine changes of host, so a limit of five for each needs many calls.
TEST(LongBursts, OnEveryLinkSetOffNoStorm) {
  constexpr uint64_t kCalls = 12;
  const Changes changes = changes_in_calls_of_ten_minutes(kCalls, {"ada", "m0", "m1", "m2", "m3"});
  EXPECT_LE(changes.hosts, 5 * kCalls);
  EXPECT_LE(changes.roots, 5 * kCalls);
}

TEST(LongBursts, OnTheStrongestLinkDoNotBringTheRootBackAgainAndAgain) {
  const Changes changes = changes_in_calls_of_ten_minutes(3, {"ada"});
  EXPECT_LE(changes.hosts, 15U);
  EXPECT_LE(changes.roots, 15U);
}

TEST(LongBursts, ThatUnseatTheRootLeaveItTheHostUntilTheyAreOver) {
  const Names all{"ada", "m0", "m1", "m2", "m3"};
  Story call({.video_kbps = 0});
  call.join_all(all);
  call.run_for(3s);
  call.impair(all, {.loss = {.share = 0.08, .burst_ms = 120}}, 80s);
  call.run_for(50s);
  ASSERT_EQ(call.parent(call.host()), "");
  call.mark();
  Rule& rule = call.lose(Channel::kFeed).from(call.host());
  ASSERT_TRUE(call.run_until([&] { return call.count("", TraceKind::kRootBegan) > 0; }));
  rule.end();
  call.run_for(1500ms);
  ASSERT_NE(call.parent(call.host()), "");
  call.mark();
  call.run_for(20s);
  EXPECT_NE(call.parent(call.host()), "");
  EXPECT_EQ(call.count("", TraceKind::kHostBegan), 0U);

  const auto root_hosts = [&] { return !call.host().empty() && call.parent(call.host()).empty(); };
  EXPECT_TRUE(call.run_until(root_hosts, 3min));
}

}  // namespace
}  // namespace lanternhall::story
