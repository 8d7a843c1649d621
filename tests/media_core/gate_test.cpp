#include "core/media/gallery/gate.h"

#include <gtest/gtest.h>

#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

// A child that gets a camera's largest size.
class AGate : public testing::Test {
 protected:
  AGate() {
    gate.plan(now, source_of(kVideo), {.lanes = lanes_at(kBest)});
    EXPECT_TRUE(passes_frame(2, true));
  }

  bool passes_frame(size_t size, bool keyframe = false) {
    StreamName name = kVideo;
    name.lane = base_lane(size);
    Stream* known = streams.find_live(name);
    Stream& stream = known != nullptr ? *known : *streams.open(name);
    Mark mark(0, keyframe, true, true);
    mark.weave(0, false);
    const Stream::Slot& slot = put(stream, now, stream.end(), mark);
    gate.opens(now, stream, slot);
    return gate.passes(stream, slot.number);
  }

  Time now{1h};
  Streams streams;
  Gate gate;
};

TEST_F(AGate, KeepsOutASmallerSizeWhileThePlannedOneFlows) {
  now += 200ms;
  EXPECT_FALSE(passes_frame(1, true));
  EXPECT_TRUE(passes_frame(2));
}

TEST_F(AGate, LetsASmallerSizeStandInUntilThePlannedOneIsBack) {
  now += 400ms;
  EXPECT_TRUE(passes_frame(1, true));
  EXPECT_TRUE(passes_frame(1));
  EXPECT_NE(gate.take_waiting(now, source_of(kVideo)), 0);

  EXPECT_TRUE(passes_frame(2, true));
  EXPECT_FALSE(passes_frame(1));
}

}  // namespace
}  // namespace lanternhall::media
