#include <gtest/gtest-spi.h>

#include "support/story.h"

namespace lanternhall::story {
namespace {

Duration gap_when_the_successor_dies(bool restarts) {
  Story call({.video_kbps = 0, .rtt_same_region_ms = 40});
  call.join_all({"ada", "bo", "cy", "di"});
  call.run_for(5s);
  call.mark();
  call.transfer_host("ada", "bo");
  EXPECT_TRUE(call.run_until([&] { return call.count("bo", TraceKind::kRootBegan) > 0; }));
  call.run_for(80ms);
  call.kill("bo");
  if (restarts) call.restart("bo");
  call.run_for(6s);
  return call.gap("cy");
}

// The old root takes the new run's datagrams as a sign that the dead run still reigns.
TEST(KnownIssue, ASuccessorThatRestartsCostsNoMoreThanOneThatStaysDead) {
  EXPECT_LT(gap_when_the_successor_dies(false), 100ms);
  const Duration restarted = gap_when_the_successor_dies(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(restarted, 100ms), "restarted");
}

}  // namespace
}  // namespace lanternhall::story
