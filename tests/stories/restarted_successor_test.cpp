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

// The old root must not take the new run's datagrams as a sign that the dead run still reigns.
TEST(RestartedSuccessor, CostsNoMoreThanOneThatStaysDead) {
  EXPECT_LT(gap_when_the_successor_dies(false), 100ms);
  EXPECT_LT(gap_when_the_successor_dies(true), 100ms);
}

}  // namespace
}  // namespace lanternhall::story
