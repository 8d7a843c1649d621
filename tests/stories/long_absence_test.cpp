#include "support/story.h"

// However long a member was away, its way back takes no longer.
namespace lanternhall::story {
namespace {

TEST(LongAbsence, OfHalfAnHourIsOverInSeconds) {
  Story call({.floors = 0, .video_kbps = 0});
  call.join("ada");
  call.join("bo", {.max_children = 0});
  call.run_for(2s);
  call.pause("bo", 30min);
  call.run_for(30min + 5s);

  EXPECT_EQ(call.state("bo"), PeerState::kConnected);
  EXPECT_FALSE(call.run_until([&] { return call.state("bo") != PeerState::kConnected; }, 5s));
}

TEST(LongAbsence, DoesNotSlowTheSearchForARoot) {
  Story call({.video_kbps = 0});
  call.join_all({"ada", "bo", "cy"});
  call.run_for(2s);
  call.pause("bo", 20min);
  call.pause("cy", 20min);
  call.kill("ada");
  call.mark();
  call.run_for(20min);

  EXPECT_TRUE(call.run_until([&] { return call.count("", TraceKind::kRootBegan) > 0; }, 6s));
}

}  // namespace
}  // namespace lanternhall::story
