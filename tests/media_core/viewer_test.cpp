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

}  // namespace
}  // namespace lanternhall::media
