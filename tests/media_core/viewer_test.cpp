#include "core/media/gallery/viewer.h"

#include <gtest/gtest.h>

#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

// A run that was replaced before this peer's snapshot passes for a later one, until it falls quiet.
TEST(Viewer, AsksForAKeyframeThatItDroppedAsOutlived) {
  Recorder peer{kBo};
  peer.others.push_back({.id = kAda});
  Streams streams;
  KeyframeRequests requests{peer.context, peer, streams};
  Viewer viewer{peer.context, streams, requests};
  size_t played = 0;
  viewer.set_output([&](Stream&, const Stream::Slot&) { ++played; });
  Stream& forgotten = *streams.open({kAda, 7, MediaKind::kVideo, VideoTrack::kScreen});
  Stream& present = *streams.open({kAda, 8, MediaKind::kVideo, VideoTrack::kScreen});
  present.succession = Succession::kPresent;

  viewer.on_released(present, put(present, kStart, 0, Mark(0, true, true, true)));
  ASSERT_EQ(played, 0U);
  forgotten.succession = Succession::kReplaced;
  viewer.on_released(present, put(present, kStart, 1, Mark(0, true, true, false)));

  EXPECT_EQ(played, 1U);
  EXPECT_EQ(peer.context.counters.keyframe_requests_sent, 1U);
}

TEST(FrameLine, AKeyframeWaitsOnlyForAHoleThatCouldStillBeShownInTime) {
  for (const Duration later : {100ms, 400ms}) {
    Streams streams;
    Stream& stream = *streams.open({kAda, 1, MediaKind::kVideo});
    FrameLine line;
    line.note(stream);
    const auto plays_keyframe = [&](Time now, Number number) {
      Mark mark(0, true, true, true);
      mark.weave(0, false);
      put(stream, now, number, mark);
      stream.picture.keyframe = number;
      stream.picture.keyframe_captured = now;
      return line.advance(now, kLowest, [](Stream&, const Stream::Slot&) {});
    };
    ASSERT_TRUE(plays_keyframe(kStart, 0));

    EXPECT_EQ(plays_keyframe(kStart + later, 3), later == 400ms);
  }
}

}  // namespace
}  // namespace lanternhall::media
