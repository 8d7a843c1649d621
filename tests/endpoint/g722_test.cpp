#include "endpoint/audio/g722.h"

#include <gtest/gtest.h>

namespace lanternhall::endpoint {
namespace {

// Quiet and loud noise in turn. The hash is of what `ffmpeg -f g722` makes of the same bytes.
TEST(G722, DecodesAsFfmpegDoes) {
  G722Decoder decoder;
  uint32_t random = 1;
  uint32_t hash = 0;
  for (int i = 0; i < 4000; ++i) {
    random = random * 1'664'525 + 1'013'904'223;
    const uint8_t code = random >> 24 | (i / 500 % 2 == 0 ? 0x70 : 0);
    for (const int16_t sample : decoder.decode(code))
      hash = hash * 31 + static_cast<uint16_t>(sample);
  }
  EXPECT_EQ(hash, 1681530287U);
}

}  // namespace
}  // namespace lanternhall::endpoint
