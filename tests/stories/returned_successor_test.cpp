// A member that has just left and come back is asked to host.

#include <gtest/gtest-spi.h>

#include "support/story.h"

namespace lanternhall::story {
namespace {

int refusals_as_leaving() {
  int refusals = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Story call({.seed = seed, .video_kbps = 0, .rtt_same_region_ms = 100, .fsync_ms = 1});
    call.join_all({"ada", "bo", "cy", "di", "eli"});
    call.run_for(2s + seed * 50ms);
    call.leave("eli");
    EXPECT_TRUE(call.run_until([&] { return !call.is_active("eli"); }));
    call.run_for(20ms);
    call.restart("eli");
    EXPECT_TRUE(call.run_until([&] { return call.state("eli") == PeerState::kConnected; }));
    call.await(call.transfer_host("ada", "eli"));
    for (const Refused& refusal : call.diary("ada").all<Refused>())
      refusals += refusal.why.find("leaving") != std::string::npos ? 1 : 0;
  }
  return refusals;
}

TEST(KnownIssue, AMemberThatHasJustReturnedIsNotTakenForOneThatLeaves) {
  const int refusals = refusals_as_leaving();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusals, 0), "refusals");
}

}  // namespace
}  // namespace lanternhall::story
