#include "core/media/store/parity.h"

#include <gtest/gtest.h>

#include <numeric>

#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

class Storer final : public PacketSink {
 public:
  void on_rebuilt(Stream& stream, const Packet& packet, Stage) override {
    stream.release(kStart, *stream.store(kStart, packet));
  }
};

// Sends a group of uneven packets and as many rows, in a random order, until the group is whole.
int datagrams_until_whole(uint8_t size, Random& random) {
  constexpr Number kBase = 1000;
  Streams near;
  Streams far;
  Stream& source = *near.open(kVideo);
  Stream& copy = *far.open(kVideo);
  Storer storer;
  ParityDecoder decoder(far.store(), Stage::kReleased, storer);
  for (uint8_t index = 0; index < size; ++index) {
    put(source, kStart, kBase + index, Mark(index, true, index == 0, index + 1 == size),
        random.below(kMaxPayloadBytes + 1));
  }
  const auto whole = [&] {
    for (Number number = kBase; number < kBase + size; ++number) {
      const std::optional<Packet> packet = copy.packet(number);
      const Packet sent = source.packet(number).value_or(Packet{});
      if (!packet || !std::ranges::equal(packet->payload, sent.payload) ||
          packet->mark.ends_frame() != sent.mark.ends_frame()) {
        return false;
      }
    }
    return true;
  };

  std::vector<uint8_t> order(size_t{2} * size);
  std::iota(order.begin(), order.end(), 0);
  int count = 0;
  for (; !whole() && !order.empty(); ++count) {
    std::swap(order[random.below(order.size())], order.back());
    const uint8_t part = order.back();
    order.pop_back();
    if (part < size) {
      const Packet packet = source.packet(kBase + part).value_or(Packet{});
      storer.on_rebuilt(copy, packet, Stage::kReleased);
      decoder.on_packet(kStart, copy, packet);
    } else {
      Message out(Channel::kFeed);
      append_parity(out, source, {kBase, kStart, size, static_cast<uint8_t>(part * 3)}, kStart);
      Reader in(out.written());
      decoder.on_parity(kStart, copy, read_entry(in, kStart).parity);
    }
  }
  return whole() ? count : -1;
}

TEST(Parity, AnyPacketsAndRowsThatNumberTheGroupRebuildItExactly) {
  Random random(5);
  for (uint8_t size = 1; size <= kMaxGroupSize; ++size) {
    for (int trial = 0; trial < 10; ++trial) ASSERT_EQ(datagrams_until_whole(size, random), size);
  }
}

TEST(Entries, RandomBytesNeverYieldAnEntryThatBreaksItsLimits) {
  Random random(9);
  int accepted = 0;
  for (Number trial = 0; trial < 50'000; ++trial) {
    Bytes bytes = payload_for(trial, 1 + random.below(kMaxMessageBytes));
    bytes[0] %= 10;
    Reader in(bytes);
    const Entry entry = read_entry(in, kStart);
    if (!in.ok()) continue;
    ++accepted;
    ASSERT_LE(entry.packet.payload.size(), kMaxPayloadBytes);
    ASSERT_LE(entry.packet.mark.index(), entry.packet.number);
    ASSERT_LE(entry.parity.group_size, kMaxGroupSize);
    ASSERT_LE(entry.parity.symbol.size(), kMaxSymbolBytes);
  }
  EXPECT_GT(accepted, 1000);
}

}  // namespace
}  // namespace lanternhall::media
