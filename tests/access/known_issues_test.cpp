#include <gtest/gtest-spi.h>

#include "access/devices.h"

namespace lanternhall::access {
namespace {

// The server has two rooms for each call that it may hold.
TEST(KnownIssue, AFullRendezvousLetsInAMemberThoughAStrangerHoldsItsSpareRoom) {
  World call{kDefaultCouncilPolicy, 1};
  call.gather(4);
  Device& stranger = call.add("stranger");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call.run_for(30s);
  stranger.start();
  call[3].kill();
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kReplaceInvite)));
  call.run_for(30s);
  call[3].start();

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(call[3].connects(40s)), "connects");
}

}  // namespace
}  // namespace lanternhall::access
