#include <gmock/gmock.h>

#include <map>

#include "rtp/played_track.h"
#include "rtp/samples.h"

// What a running player gets of an encoder that starts again.
namespace lanternhall::rtp {
namespace {

using Payloads = std::vector<Bytes>;

const Payloads kVp8Key{kVp8Keyframe, {0x00, 1}, {0x00, 2}, {0x00, 3}};
const Bytes kVp8Delta{0x10, 0x51};
const Bytes kH264Delta{0x41, 0x9a};

Payloads long_h264_keyframe() {
  Payloads payloads{kH264Parameters, kH264PictureParameters, {0x7c, 0x85, 0x88}};
  for (uint8_t part = 0; part < 12; ++part) payloads.push_back({0x7c, 0x05, part});
  return payloads;
}

class Restart : public testing::Test {
 protected:
  std::vector<Bytes> frame(const Payloads& payloads) {
    now += 33ms;
    timestamp += 3000;
    std::vector<Bytes> packets;
    for (const Bytes& payload : payloads) {
      const bool last = &payload == &payloads.back();
      packets.push_back(serialise({last, type, sequence++, timestamp, ssrc, {}, payload}));
      sent.push_back(payload);
    }
    return packets;
  }
  void arrive(const std::vector<Bytes>& packets) {
    for (const Bytes& datagram : packets) {
      track.take(now, {{.payload = datagram}}, [this](ByteView bytes) {
        const Packet out = parse(bytes).value_or(Packet{});
        played.emplace(out.sequence, Bytes(out.payload.begin(), out.payload.end()));
        played_type = out.payload_type;
      });
    }
  }
  void film(const Payloads& key, const Bytes& delta, int frames) {
    arrive(frame(key));
    while (--frames > 0) arrive(frame({delta}));
  }
  void expect_all_in_one_run() const {
    Payloads in_order;
    for (const auto& [number, payload] : played) {
      ASSERT_EQ(number, 1000 + in_order.size());
      in_order.push_back(payload);
    }
    EXPECT_EQ(in_order, sent);
  }

  PlayedTrack track{MediaKind::kVideo};
  Time now{1h};
  uint32_t ssrc = 7;
  uint8_t type = 96;
  uint16_t sequence = 1000;
  uint32_t timestamp = 0;
  Payloads sent;
  std::multimap<uint16_t, Bytes> played;
  uint8_t played_type = 0;
};

TEST_F(Restart, ItsFirstPacketMayBeRepairedLate) {
  for (const bool vp8 : {true, false}) {
    const Payloads key = vp8 ? kVp8Key : long_h264_keyframe();
    const Bytes& delta = vp8 ? kVp8Delta : kH264Delta;
    film(key, delta, 10);
    for (const bool same_ssrc : {false, true}) {
      ssrc += same_ssrc ? 0 : 1;
      sequence += 20'000;
      now += 500ms;
      const std::vector<Bytes> packets = frame(key);
      arrive({packets.begin() + 1, packets.end()});
      for (int count = 0; count < 6; ++count) arrive(frame({delta}));
      arrive({packets[0]});
      arrive(frame({delta}));
    }
  }
  expect_all_in_one_run();
}

struct TornUnit : Restart {
  bool is_played(size_t fragments, bool is_reordered = false) {
    const Payloads key{kH264Parameters, kH264PictureParameters, {0x65, 0x88}};
    Payloads unit(fragments, {0x5c, 0x01, 1});
    unit.front() = {0x5c, 0x81, 0x9a};
    unit.back() = {0x5c, 0x41, 1};
    film(key, kH264Delta, 10);
    std::vector<Bytes> packets = frame(unit);
    if (is_reordered) std::swap(packets[1], packets[2]);
    arrive({packets.begin(), packets.end() - 1});
    ++ssrc;
    now += 500ms;
    film(key, kH264Delta, 10);
    EXPECT_GE(played.size(), sent.size() - fragments);
    return testing::Value(played, testing::Contains(testing::Pair(testing::_, unit.front())));
  }
};

TEST_F(TornUnit, IsNotPlayed) { EXPECT_FALSE(is_played(2)); }

TEST_F(TornUnit, IsNotPlayedThoughOneOfItsFragmentsCameLate) { EXPECT_FALSE(is_played(4, true)); }

TEST_F(TornUnit, IsNotPlayedThoughItIsLong) { EXPECT_FALSE(is_played(100)); }

TEST_F(TornUnit, IsNotPlayedThoughItIsASlideOfTwoMegabytes) { EXPECT_FALSE(is_played(1700)); }

TEST_F(Restart, ALongUnitIsPlayedWholeWithItsLastFragment) {
  Payloads key{kH264Parameters, kH264PictureParameters, {0x7c, 0x85, 0x88}};
  key.resize(500, {0x7c, 0x05, 1});
  key.push_back({0x7c, 0x45, 1});
  film(long_h264_keyframe(), kH264Delta, 10);
  arrive(frame(key));
  expect_all_in_one_run();
}

TEST_F(Restart, ARunWhoseBeginningNeverComesIsPlayedAllTheSame) {
  film(kVp8Key, kVp8Delta, 10);
  sequence += 20'000;
  film({kVp8Delta}, kVp8Delta, 15);
  expect_all_in_one_run();
}

TEST_F(Restart, ItMayKeepItsSsrcAndClockAndTakeAnyLowerNumber) {
  film(kVp8Key, kVp8Delta, 100);
  for (const int back : {600, 1, 30, 90}) {
    sequence -= back;
    film(kVp8Key, kVp8Delta, 100);
  }
  expect_all_in_one_run();
}

TEST_F(Restart, ARepairThatIsShownAfterTheNewestFrameIsNone) {
  film(long_h264_keyframe(), kH264Delta, 10);
  timestamp += 6000;
  const std::vector<Bytes> ahead = frame({kH264Delta});
  timestamp -= 9000;
  film({kH264Delta}, kH264Delta, 2);
  arrive(ahead);
  expect_all_in_one_run();
}

TEST_F(Restart, APayloadTypeThatLooksLikeRtcpIsPlayedUnderAnother) {
  for (type = 64; type < 96; ++type) {
    track = PlayedTrack(MediaKind::kVideo);
    film(kVp8Key, kVp8Delta, 2);
    EXPECT_GE(played_type, 96);
    EXPECT_EQ(track.stream(), (Stream{7, played_type, Codec::kVp8}));
  }
}

}  // namespace
}  // namespace lanternhall::rtp
