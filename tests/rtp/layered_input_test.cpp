#include <gmock/gmock.h>

#include <map>

#include "core/base/random.h"
#include "rtp/publisher.h"
#include "rtp/samples.h"

// What a layered camera's packetiser, and the network before the input port, may do.
namespace lanternhall::rtp {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Payloads = std::vector<Bytes>;

const Bytes& kSps = kH264Parameters;
const Bytes& kPps = kH264PictureParameters;
const Bytes kIdr{0x65, 0x88, 1};
const Bytes kIdrRest{0x65, 0x08, 2};
const Bytes kSlice{0x41, 0x9a, 3};
const Bytes kSliceRest{0x41, 0x1a, 4};

class LayeredInput : public ::testing::Test {
 protected:
  struct Published {
    uint32_t number = 0;
    bool keyframe = false;
    Payloads payloads;
    friend bool operator==(const Published&, const Published&) = default;
  };

  LayeredInput() { publisher.set_camera_sizes(2); }

  // The packets of frame `number`, numbered on from the last that were made.
  std::vector<Bytes> packetise(uint32_t number, const Payloads& payloads) {
    std::vector<Bytes> packets;
    for (const Bytes& payload : payloads) {
      const bool marker = marks_every_packet || &payload == &payloads.back();
      packets.push_back(serialise({marker, 96, sequence++, number * 3000, ssrc, {}, payload}));
    }
    return packets;
  }
  void arrive(const std::vector<Bytes>& packets) {
    for (const Bytes& packet : packets) publisher.on_rtp(now, {MediaKind::kVideo}, packet);
  }
  void wait(Duration span) {
    const Time until = now + span;
    while (publisher.deadline() <= until) publisher.on_timer(now = publisher.deadline());
    now = until;
  }
  void send(uint32_t number, const Payloads& payloads, std::optional<size_t> lost = {}) {
    std::vector<Bytes> packets = packetise(number, payloads);
    if (lost) packets.erase(packets.begin() + static_cast<ptrdiff_t>(*lost));
    arrive(packets);
    wait(33ms);
  }
  std::vector<uint32_t> numbers() const {
    std::vector<uint32_t> all;
    for (const Published& frame : frames) all.push_back(frame.number);
    return all;
  }

  Time now{1h};
  uint16_t sequence = 65'530;
  uint32_t ssrc = 7;
  bool marks_every_packet = false;
  std::vector<Published> frames;
  size_t asks = 0;
  size_t plain_packets = 0;
  Publisher publisher{{}, [this](const MediaPacket& media) { record(media); }};

 private:
  void record(const MediaPacket& media) {
    asks += media.damaged ? 1 : 0;
    plain_packets += media.layered ? 0 : 1;
    const std::optional<Packet> packet = parse(media.payload);
    if (!packet || !media.layered) return;
    if (!std::exchange(in_frame_, !media.ends_frame)) {
      frames.push_back({packet->timestamp / 3000, media.keyframe});
    }
    EXPECT_EQ(std::tuple(packet->marker, packet->timestamp / 3000, media.keyframe),
              std::tuple(media.ends_frame, frames.back().number, frames.back().keyframe));
    frames.back().payloads.emplace_back(packet->payload.begin(), packet->payload.end());
  }

  bool in_frame_ = false;
};

Payloads vp8_in_three(bool key, uint16_t picture, uint8_t base_layer = 0, uint8_t temporal = 0,
                      bool sync = false) {
  Payloads payloads(3, vp8_frame(key, picture, base_layer, temporal, sync));
  payloads[1][0] = 0x80;
  payloads[2][0] = 0x91;  // a second partition
  return payloads;
}

TEST_F(LayeredInput, AFrameThatComesInOrderDoesNotWait) {
  arrive(packetise(0, {kSps, kPps, kIdr}));
  arrive(packetise(1, {kSlice, kSliceRest}));
  EXPECT_THAT(numbers(), ElementsAre(0, 1));
  EXPECT_EQ(publisher.deadline(), kNever);
}

TEST_F(LayeredInput, ReorderingAndCopiesCostNothing) {
  Random random(1);
  std::multimap<Duration, Bytes> network;
  std::vector<Published> sent;
  for (uint32_t number = 0; number < 600; ++number) {
    sent.push_back({number, number % 90 == 0, vp8_in_three(number % 90 == 0, number)});
    for (const Bytes& packet : packetise(number, sent.back().payloads)) {
      network.emplace(number * 33ms + random.below(120) * 1ms, packet);
      if (random.chance(0.2)) network.emplace(number * 33ms + random.below(900) * 1ms, packet);
    }
  }
  const Time began = now;
  for (const auto& [at, packet] : network) {
    wait(began + at - now);
    arrive({packet});
    if (frames.empty()) asks = 0;  // nothing says that a keyframe's first packet is on its way
  }
  EXPECT_EQ(frames, sent);
  EXPECT_EQ(asks, 0);
}

TEST_F(LayeredInput, ALossAnywhereInAFrameAsksForAKeyframeAndDamagesNothing) {
  for (const bool vp8 : {true, false}) {
    for (const size_t lost : {0, 1, 2}) {
      frames.clear();
      asks = 0;
      ++ssrc;
      for (uint32_t number = 0; number < 14; ++number) {
        const bool key = number % 12 == 0;
        const Payloads h264 =
            key ? Payloads{kSps, kPps, kIdr} : Payloads{kSlice, kSliceRest, kSliceRest};
        send(number, vp8 ? vp8_in_three(key, number, number) : h264,
             number == 2 ? std::optional(lost) : std::nullopt);
      }
      EXPECT_THAT(numbers(), ElementsAre(0, 1, 12, 13));
      EXPECT_GT(asks, 0);
      wait(2s);
    }
  }
}

TEST_F(LayeredInput, AKeyframeThatLacksASliceIsNone) {
  send(0, {kSps, kPps, kIdr, kIdrRest});
  send(1, {kSps, kPps, kIdr, kIdrRest}, 2);
  send(2, {kSlice});
  wait(1s);
  EXPECT_THAT(numbers(), ElementsAre(0));
}

TEST_F(LayeredInput, ALossInTheTopTemporalLayerCostsOnlyThatLayerUntilItSyncs) {
  for (uint32_t number = 0; number < 10; ++number) {
    send(number, vp8_in_three(number == 0, number, number / 2, number % 2, number == 7),
         number == 3 ? std::optional<size_t>(1) : std::nullopt);
  }
  wait(1s);
  EXPECT_THAT(numbers(), ElementsAre(0, 1, 2, 4, 6, 7, 8, 9));
}

TEST_F(LayeredInput, PaddingIsLeftOutAndItsLossCostsNoVp8Frame) {
  for (uint32_t number = 0; number < 4; ++number) {
    send(number, vp8_in_three(number == 0, number, number));
    send(number, {Bytes{}, Bytes{}}, number % 2);
  }
  wait(1s);
  EXPECT_THAT(numbers(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(asks, 0);
}

TEST_F(LayeredInput, AMarkerOnEveryUnitEndsNoFrame) {
  marks_every_packet = true;
  send(0, {kSps, kPps, kIdr, kIdrRest});
  send(1, {kSlice, kSliceRest});
  wait(1s);
  EXPECT_THAT(frames, ElementsAre(Published{0, true, {kSps, kPps, kIdr, kIdrRest}},
                                  Published{1, false, {kSlice, kSliceRest}}));
}

TEST_F(LayeredInput, ParameterSetsAloneMakeNoKeyframe) {
  send(0, {kSps, kPps, kIdr});
  send(1, {kSps, kPps, kSlice});
  EXPECT_EQ(frames.at(1), (Published{1, false, {kSps, kPps, kSlice}}));
}

TEST_F(LayeredInput, AKeyframeIsGivenTheParameterSetsThatCameEarlier) {
  const Bytes aggregate{0x78, 0, 5, 0x67, 0x42, 0xc0, 0x1e, 0xd9};
  const Payloads fragments{{0x7c, 0x88, 0xcb}, {0x7c, 0x08}, {0x7c, 0x48, 0x83}};
  send(0, {aggregate, fragments[0], fragments[1], fragments[2], kIdr});
  send(1, {kSlice});
  send(2, {kIdr, kIdrRest});
  EXPECT_EQ(frames.at(2), (Published{2, true, {kSps, kPps, kIdr, kIdrRest}}));
}

TEST_F(LayeredInput, ParameterSetsUnderAnotherTimestampGoWithTheNextPicture) {
  send(0, {kSps, kPps});
  send(1, {kIdr});
  send(1, {kSps, kPps});
  arrive(packetise(2, {kIdr}));
  EXPECT_THAT(frames, ElementsAre(Published{1, true, {kSps, kPps, kIdr}},
                                  Published{2, true, {kSps, kPps, kIdr}}));
}

TEST_F(LayeredInput, NewSequenceParametersNeedNewPictureParameters) {
  const Bytes larger{0x67, 0x42, 0xc0, 0x1f, 0x59};
  send(0, {kSps, kPps, kIdr});
  send(1, {larger, kPps, kIdr}, 1);
  wait(1s);
  send(2, {larger, kPps, kIdr});
  send(3, {kIdr});
  EXPECT_THAT(numbers(), ElementsAre(0, 2, 3));
  EXPECT_THAT(frames.back().payloads, ElementsAre(larger, kPps, kIdr));
}

TEST_F(LayeredInput, ARestartLosesNoFrameWhateverNumbersItTakes) {
  for (const auto& [new_ssrc, jump] : {std::pair{0, 0}, {0, -25}, {0, 20'000}, {1, 0}}) {
    frames.clear();
    ssrc += new_ssrc;
    sequence += jump;
    for (uint32_t number = 0; number < 20; ++number) {
      send(number, number == 0 ? Payloads{{0x09, 0x10}, kSps, kPps, kIdr} : Payloads{kSlice});
    }
    EXPECT_EQ(frames.size(), 20);
  }
}

TEST_F(LayeredInput, H264ThatNoDecoderCouldChangeToGoesOutPlain) {
  const Bytes recovery_point{0x06, 0x05, 1, 0xff, 0x06, 1, 0xc4, 0x80};
  const std::array<std::pair<Payloads, Payloads>, 2> streams{
      {{{kSps, kPps, kIdr}, {kSps, kPps, recovery_point, kSlice}}, {{kIdr}, {kIdr}}}};
  for (const auto& [first, refresh] : streams) {
    ++ssrc;
    for (uint32_t number = 0; number < 150; ++number) {
      if (number == 120) plain_packets = 0, frames.clear();
      send(number, number == 0 ? first : number % 15 == 0 ? refresh : Payloads{kSlice});
    }
    EXPECT_GE(plain_packets, 30);
    EXPECT_THAT(frames, IsEmpty());
  }
}

TEST_F(LayeredInput, IntraRefreshStaysPlainThroughAChangeOfSceneButNotThroughRegularKeyframes) {
  const Payloads key{kSps, kPps, kIdr};
  const Payloads refresh{kSps, kPps, {0x06, 0x06, 1, 0xc4, 0x80}, kSlice};
  uint32_t number = 0;
  for (; number < 400; ++number) {
    if (number == 120) plain_packets = 0, frames.clear();
    send(number, number % 200 == 0 ? key : number % 15 == 0 ? refresh : Payloads{kSlice});
  }
  EXPECT_GE(plain_packets, 280);
  EXPECT_THAT(frames, IsEmpty());
  for (; number < 500; ++number) send(number, number % 20 == 0 ? key : Payloads{kSlice});
  ASSERT_GE(frames.size(), 60);
  EXPECT_EQ(frames[0].payloads, key);
}

TEST_F(LayeredInput, AKeyframeThatHidesInItsParameterSetGoesOutPlainUntilOneDoesNot) {
  const Payloads glued{{0x7c, 0x87, 0x42, 0xc0, 0x1e, 0xd9, 0, 0, 1, 0x68, 0xcb, 0, 0, 1, 0x65},
                       {0x7c, 0x47, 0x88}};
  for (uint32_t number = 0; number < 300; ++number) {
    send(number, number % 150 == 0 ? glued : Payloads{kSlice});
  }
  EXPECT_GE(plain_packets, 235);
  send(300, {kSps, kPps, kIdr});
  send(301, {kSlice});
  EXPECT_THAT(numbers(), ElementsAre(300, 301));
}

}  // namespace
}  // namespace lanternhall::rtp
