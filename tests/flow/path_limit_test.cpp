#include "core/flow/path_limit.h"

#include <gtest/gtest.h>

namespace lanternhall::flow {
namespace {

// The round trip that a feedback report shows has the queue in it.
TEST(PathLimit, VideoWaitsForAQueueOnADownlinkThatIsTooFastToStateARate) {
  const Time now{10s};
  PathLimit path(now, {});
  path.follow(now, {.queue = 200ms}, 340ms);
  EXPECT_GT(path.clear_at(now + 150ms, Priority::kVideo), now + 150ms);
  EXPECT_LE(path.clear_at(now, Priority::kAudio), now);

  path.follow(now + 160ms, {}, 140ms);
  EXPECT_LE(path.clear_at(now + 160ms, Priority::kVideo), now + 160ms);
}

}  // namespace
}  // namespace lanternhall::flow
