#include "support/story.h"

// A peer that has heard the host but has yet to join has no deputies ahead of it to wait for.
namespace lanternhall::story {
namespace {

TEST(HostDiesAtAJoin, AMemberWhoWasComingBackHostsWithinFourSeconds) {
  for (Duration after = 100ms; after <= 300ms; after += 20ms) {
    SCOPED_TRACE(to_ms(after));
    const Names others{"ada", "bo", "cy", "di", "eve"};
    Story call({.video_kbps = 0, .fsync_ms = 150});
    call.join_all(others);
    call.join("fay", {.link = kPhone});
    call.kill("fay");
    call.restart("fay");
    call.run_for(after);
    for (const std::string& name : others) call.kill(name);
    call.run_for(4s);

    EXPECT_EQ(call.count("fay", TraceKind::kHostBegan), 1U);
  }
}

}  // namespace
}  // namespace lanternhall::story
