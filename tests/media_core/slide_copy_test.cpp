#include "core/media/gallery/slide_copy.h"

#include <gtest/gtest.h>

#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

using Verdict = DeliveredScreens::Verdict;

Verdict deliver(DeliveredScreens& screens, Stream& stream, Number number) {
  Mark mark(0, true, true, true);
  if (number > 0) mark.mark_repeat(true, true);
  const Bytes payload = payload_for(stream.name().run, 100);
  return screens.take(stream, *stream.store(kStart, {number, kStart, mark, kSilentLevel, payload}));
}

TEST(DeliveredScreens, ASlideIsRecalledAfterALatePacketOfItsPresentersEarlierRun) {
  Streams streams;
  Stream& earlier = *streams.open({kAda, 7, MediaKind::kVideo, VideoTrack::kScreen});
  Stream& present = *streams.open({kAda, 8, MediaKind::kVideo, VideoTrack::kScreen});
  Stream& anothers = *streams.open({kBo, 9, MediaKind::kVideo, VideoTrack::kScreen});
  DeliveredScreens screens;
  ASSERT_EQ(deliver(screens, anothers, 0), Verdict::kNew);
  ASSERT_EQ(deliver(screens, present, 0), Verdict::kNew);
  ASSERT_EQ(deliver(screens, earlier, 0), Verdict::kNew);

  EXPECT_EQ(deliver(screens, present, 1), Verdict::kPutAway);
  EXPECT_EQ(deliver(screens, present, 2), Verdict::kInPicture);
  EXPECT_EQ(deliver(screens, anothers, 1), Verdict::kInPicture);
}

}  // namespace
}  // namespace lanternhall::media
