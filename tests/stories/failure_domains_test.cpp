#include "support/story.h"

namespace lanternhall::story {
namespace {

// Nobody states a region, and the two phones at home are as far from the host as those away.
TEST(FailureDomains, AreToldFromSlowLinksSoThatTheCallOutlivesItsHomeRegion) {
  Story call({.rtt_same_region_ms = 15, .rtt_cross_region_ms = 55, .told_region = false});
  call.join_all({"ada", "bo", "cy", "di", "eve"});
  call.join_all({"fay", "gus"}, {.link = kPhone});
  for (const char* name : {"north", "south", "west"}) {
    call.join(name, {.region = name});
  }
  call.run_for(15s);
  for (const char* name : {"ada", "bo", "cy", "di", "eve", "fay", "gus"}) call.kill(name);

  EXPECT_EQ(call.await(call.chat("north", "still here"), 5s), Answer::kAcked);
}

}  // namespace
}  // namespace lanternhall::story
