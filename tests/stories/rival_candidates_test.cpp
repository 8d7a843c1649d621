#include "stories/open_microphones.h"

// Runs that have yet to join know no order of succession, so they all stand at once.
namespace lanternhall::story {
namespace {

class MembersWhoAllRestart : public testing::TestWithParam<uint64_t> {};

TEST_P(MembersWhoAllRestart, ElectOneHostAndKeepIt) {
  Story call({.seed = GetParam(), .video_kbps = 0, .rtt_cross_region_ms = 60, .fsync_ms = 40});
  const Names names = numbered(12);
  Person person{.link = kCable, .nat = NatKind::kCone};
  person.link.up_kbps = 2000;
  person.link.jitter_ms = 4;
  call.join_all(names, person);
  // The servers then probe this host for longer, and every ballot arrives meanwhile.
  call.impair({call.host()}, {.delay_ms = 130}, 3s);
  call.run_for(3s);
  for (const std::string& name : names) call.kill(name);
  call.run_for(1500ms);
  call.mark();
  for (const std::string& name : names) call.restart(name);
  EXPECT_TRUE(call.settle(6s));
  call.run_for(3s);
  EXPECT_EQ(call.count("", TraceKind::kHostBegan), 1U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembersWhoAllRestart, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace lanternhall::story
