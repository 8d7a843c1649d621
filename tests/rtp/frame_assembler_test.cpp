#include "rtp/frame_assembler.h"

#include <gmock/gmock.h>

#include <numeric>

#include "rtp/vp8_packetizer.h"

namespace lanternhall::rtp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Assembly : public testing::Test {
 protected:
  static Bytes vp8_frame(bool keyframe, size_t size) {
    Bytes bytes(size);
    std::iota(bytes.begin(), bytes.end(), size);
    std::ranges::copy(Bytes{!keyframe, 0, 0, 0x9d, 0x01, 0x2a}, bytes.begin());
    return bytes;
  }
  std::vector<Bytes> packets_of(const Bytes& frame) {
    return packetizer.packetize({frame, timestamp += 3000, frame[0] == 0, 0});
  }
  std::vector<Bytes> push(const Packet& packet, Codec codec) {
    assembler.push(now, packet, codec);
    std::vector<Bytes> frames;
    while (const std::optional<CodedFrame> frame = assembler.pop()) frames.push_back(frame->bytes);
    return frames;
  }
  std::vector<Bytes> push(std::span<const Bytes> packets) {
    std::vector<Bytes> frames;
    for (const Bytes& packet : packets) {
      std::ranges::move(push(parse(packet).value_or(Packet{}), Codec::kVp8),
                        std::back_inserter(frames));
    }
    return frames;
  }
  std::vector<Bytes> push_h264(uint16_t sequence, uint32_t time, bool marker,
                               const Bytes& payload) {
    return push({.marker = marker, .sequence = sequence, .timestamp = time, .payload = payload},
                Codec::kH264);
  }

  Time now{1h};
  uint32_t timestamp = 0;
  Vp8Packetizer packetizer{7};
  FrameAssembler assembler;
};

TEST_F(Assembly, AFrameOfAnySizeComesBackAsItWasFromPacketsInReverse) {
  for (const size_t size : {6, 1050, 1051, 2100, 300'000}) {
    const Bytes frame = vp8_frame(true, size);
    std::vector<Bytes> packets = packets_of(frame);
    for (const Bytes& packet : packets) EXPECT_LE(packet.size(), Vp8Packetizer::kLargestPacket);
    std::ranges::reverse(packets);
    EXPECT_THAT(push(packets), ElementsAre(frame));
  }
}

TEST_F(Assembly, FramesWaitForARepairThatComesHundredsOfPacketsLate) {
  const std::vector<Bytes> keyframe = packets_of(vp8_frame(true, 800'000));
  EXPECT_THAT(push(std::span(keyframe).subspan(1)), IsEmpty());
  const Time began = std::exchange(now, now + 100ms);
  EXPECT_THAT(push(packets_of(vp8_frame(false, 10))), IsEmpty());
  EXPECT_EQ(assembler.blocked_since(), began);
  EXPECT_EQ(push(std::span(keyframe).first(1)).size(), 2U);
  EXPECT_EQ(assembler.blocked_since(), kNever);
}

TEST_F(Assembly, AKeyframeEndsTheWaitAndWhatPrecedesItIsNeverGiven) {
  EXPECT_THAT(push(packets_of(vp8_frame(false, 10))), IsEmpty());
  EXPECT_EQ(push(packets_of(vp8_frame(true, 10))).size(), 1U);
  const std::vector<Bytes> lost = packets_of(vp8_frame(false, 11));
  EXPECT_THAT(push(packets_of(vp8_frame(false, 12))), IsEmpty());
  EXPECT_THAT(push(packets_of(vp8_frame(true, 13))), ElementsAre(vp8_frame(true, 13)));
  EXPECT_THAT(push(lost), IsEmpty());
  EXPECT_EQ(assembler.blocked_since(), kNever);
}

TEST_F(Assembly, ALargeKeyframeOnAThinLinkIsNotTakenForALoss) {
  const std::vector<Bytes> packets = packets_of(vp8_frame(true, 20'000));
  for (size_t i = 0; i + 1 < packets.size(); ++i) {
    now += 100ms;
    push(std::span(packets).subspan(i, 1));
    EXPECT_EQ(assembler.blocked_since(), now);
  }
}

TEST_F(Assembly, H264GetsStartCodesAndEachKeyframeItsParameterSets) {
  const Bytes sets{0, 0, 0, 1, 0x67, 66, 0xc0, 30, 0x80, 0, 0, 0, 1, 0x68, 0xce};
  const auto after_sets = [&](const Bytes& slice) {
    Bytes frame = sets;
    frame.insert(frame.end(), slice.begin(), slice.end());
    return frame;
  };
  push_h264(65535, 0, true, {0x78, 0, 5, 0x67, 66, 0xc0, 30, 0x80, 0, 2, 0x68, 0xce});
  push_h264(1, 10, true, {0x7c, 0x45, 2});
  EXPECT_THAT(push_h264(0, 10, false, {0x7c, 0x85, 0x88, 1}),
              ElementsAre(after_sets({0, 0, 0, 1, 0x65, 0x88, 1, 2})));
  EXPECT_THAT(push_h264(2, 20, false, {0x41, 0x9a}), IsEmpty());
  EXPECT_THAT(push_h264(3, 30, false, {0x41, 0x9b}), ElementsAre(Bytes{0, 0, 0, 1, 0x41, 0x9a}));
  EXPECT_THAT(push_h264(9, 90, true, {0x65, 0x88, 3}),
              ElementsAre(after_sets({0, 0, 0, 1, 0x65, 0x88, 3})));
}

}  // namespace
}  // namespace lanternhall::rtp
