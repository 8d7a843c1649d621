#include <gmock/gmock.h>

#include "rtp/publisher.h"

namespace lanternhall::rtp {
namespace {

constexpr uint8_t kQuietRoom = 70;

class AnOpenMicrophone : public ::testing::Test {
 protected:
  // Returns how many of its packets were sent.
  size_t picks_up(uint8_t level, Duration length) {
    const size_t before = sent.size();
    Bytes opus(80);
    opus[0] = 0x78;
    for (const Time end = now + length; now < end; now += 20ms) {
      publisher.on_rtp(now, {MediaKind::kAudio},
                       serialise({false, 111, sequence++, ticks += 960, 1, level, opus}));
    }
    return sent.size() - before;
  }

  Time now{1h};
  uint16_t sequence = 65'300;
  uint32_t ticks = 0;
  std::vector<uint16_t> sent;
  Publisher publisher{{}, [this](const MediaPacket& packet) {
                        sent.push_back(parse(packet.payload).value_or(Packet{}).sequence);
                      }};
};

TEST_F(AnOpenMicrophone, ThatNobodyCouldHearRestsUntilItsFirstWord) {
  EXPECT_EQ(picks_up(kQuietRoom, 3s), 150U);
  picks_up(kQuietRoom, 1s);
  EXPECT_EQ(picks_up(kQuietRoom, 4s), 10U);
  EXPECT_EQ(picks_up(25, 1s), 50U);
  EXPECT_EQ(picks_up(kQuietRoom, 2s), 100U) << "a pause in speech";

  for (size_t i = 1; i < sent.size(); ++i) ASSERT_EQ(steps_from(sent[i - 1], sent[i]), 1);
}

TEST_F(AnOpenMicrophone, PassesOnAFaintTalkerAndAnAudibleNoise) {
  picks_up(kQuietRoom, 5s);
  EXPECT_GE(picks_up(56, 1s), 49U);
  EXPECT_EQ(picks_up(50, 20s), 1000U);
}

TEST_F(AnOpenMicrophone, GivesALatePacketItsOwnNumber) {
  picks_up(kQuietRoom, 5s);
  const uint16_t late = sequence++;
  picks_up(kQuietRoom, 100ms);
  sequence = late;
  picks_up(kQuietRoom, 20ms);

  EXPECT_EQ(std::ranges::count(sent, sent.back()), 1);
}

}  // namespace
}  // namespace lanternhall::rtp
