#include <gtest/gtest.h>

#include "core/media/gallery/encoder.h"

namespace lanternhall::media {
namespace {

// A talker's camera in two sizes, of which only the smaller is wanted. Its scene is busy and calm
// by turns, so the larger keeps looking as if it were about to become cheaper.
TEST(ASizeThatNobodyWants, StopsThoughItsRateWavers) {
  constexpr Duration kFrame = 50ms;
  constexpr int kFramesInAReview = 5;
  constexpr std::array<uint8_t, 1000> kPayload{};
  Encoder encoder;
  std::vector<uint32_t> advice{UINT32_MAX, UINT32_MAX};
  for (int frame = 1; kFrame * frame < 15s; ++frame) {
    const Time now{kFrame * frame};
    const size_t bytes = kFrame * frame % 2s < 1s ? 1000 : 200;
    for (size_t size = 0; size < advice.size(); ++size) {
      const MediaPacket packet{.kind = MediaKind::kVideo,
                               .payload = ByteView(kPayload).first(size == 0 ? 200 : bytes)};
      if (advice[size] != 0) encoder.count(now, base_lane(size), packet);
    }
    if (frame % kFramesInAReview != 0) continue;
    encoder.measure(now, kFramesInAReview * kFrame);
    Source source{.offered = encoder.made(now)};
    encoder.offer(now, 10'000, source);
    const Encoder::Use use{.carried = lanes_at(kLowest),
                           .wanted = lanes_at(kLowest),
                           .listeners_kbps = 10'000,
                           .on_stage = true};
    advice = encoder.advise(now, use).value_or(advice);
  }
  EXPECT_GT(advice.at(0), 0U);
  EXPECT_EQ(advice.at(1), 0U);
}

}  // namespace
}  // namespace lanternhall::media
