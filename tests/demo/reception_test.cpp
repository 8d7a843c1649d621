#include "demo/call/reception.h"

#include <gtest/gtest.h>

#include <map>

#include "rtp/inspector.h"

namespace lanternhall::demo {
namespace {

constexpr Time kStart{1h};

class ReceptionTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (Time now = kStart; now < kStart + 6s;) now = floor.capture(now);
  }

  // Packets captured in [from, to) are held up by `delay`, or lost if there is none.
  void deliver(Duration from, Duration to, std::optional<Duration> delay) {
    std::multimap<Time, const SentPacket*> arrivals;
    for (const SentPacket& packet : sent) {
      if (packet.captured < kStart + from || packet.captured >= kStart + to) {
        arrivals.emplace(packet.captured, &packet);
      } else if (delay) {
        arrivals.emplace(packet.captured + *delay, &packet);
      }
    }
    for (const auto& [time, packet] : arrivals) reception.add(floor, packet->datagram, time);
  }

  std::vector<SentPacket> sent;
  Floor floor{kStart, [this](const SentPacket& packet) { sent.push_back(packet); }};
  Reception reception;
};

TEST_F(ReceptionTest, TheFloorSendsRealBitratesWithKeyframes) {
  rtp::Inspector inspector(MediaKind::kVideo);
  size_t bytes = 0;
  int keyframes = 0;
  for (const SentPacket& packet : sent) {
    if (packet.kind != MediaKind::kVideo || packet.captured >= kStart + 5990ms) continue;
    const rtp::Packet parsed = rtp::parse(packet.datagram).value_or(rtp::Packet{});
    bytes += packet.datagram.size();
    keyframes += inspector.inspect(packet.captured, parsed).keyframe && parsed.marker;
  }
  EXPECT_NEAR(bytes * 8 / 6e3, 900, 20);
  EXPECT_EQ(keyframes, 2);
}

TEST_F(ReceptionTest, AnOutageIsAGapOnlyWhereItOverlaps) {
  deliver(1s, 1500ms, std::nullopt);
  EXPECT_EQ(reception.longest_gap(kStart + 1400ms, kStart + 6s), 520ms);
  EXPECT_EQ(reception.longest_gap(kStart + 2s, kStart + 6s), 20ms);
  EXPECT_EQ(reception.missing(floor, kStart, kStart + 6s), 25U + 15U * 4U);
}

TEST_F(ReceptionTest, LatePacketsDoNotShortenAGap) {
  deliver(1s, 3s, 401ms);
  EXPECT_EQ(reception.longest_gap(kStart, kStart + 6s), 2020ms);
}

TEST_F(ReceptionTest, ASilenceThatHasNotEndedCounts) {
  deliver(5s, 6s, std::nullopt);
  EXPECT_EQ(reception.longest_gap(kStart, kStart + 7s), 2020ms);
}

TEST_F(ReceptionTest, CountsRepeatedAndAlteredPackets) {
  Bytes datagram = sent[0].datagram;
  reception.add(floor, datagram, kStart);
  reception.add(floor, datagram, kStart);
  datagram[30] ^= 1;
  reception.add(floor, datagram, kStart);
  EXPECT_EQ(reception.tally().duplicates, 1U);
  EXPECT_EQ(reception.tally().altered, 1U);
}

}  // namespace
}  // namespace lanternhall::demo
