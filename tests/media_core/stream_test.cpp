#include "core/media/store/stream.h"

#include <gtest/gtest.h>

#include <set>

#include "core/media/store/cursors.h"
#include "media_core/fixtures.h"

namespace lanternhall::media {
namespace {

TEST(Stream, NeverTakesANumberTwiceWhateverTheOrderOrThePauses) {
  Streams streams;
  Random random(3);
  std::set<Number> taken;
  Time now = kStart;
  Number newest = 0;
  for (int step = 0; step < 200'000; ++step) {
    now += random.chance(0.0005) ? 5s : random.between(0ms, 4ms);
    streams.retire_quiet(now);
    Stream* stream = streams.find_live(kVideo);
    if (stream == nullptr) stream = streams.open(kVideo);
    newest += random.chance(0.0005) ? random.below(10'000) : random.below(2);
    const Number number = newest - random.below(std::min<Number>(newest + 1, 300));
    if (stream->find(number, Stage::kHeld) != nullptr) continue;
    if (stream->store(now, {.number = number, .born = now}) == nullptr) continue;
    ASSERT_TRUE(taken.insert(number).second) << number;
  }
  EXPECT_GT(taken.size(), 50'000U);
}

TEST(Stream, KeepsEveryPayloadThatIsStillWorthResending) {
  Streams streams;
  Stream& stream = *streams.open(kVideo);
  constexpr Number kCount = 3000;
  for (Number number = 0; number < kCount; ++number) {
    put(stream, kStart + number * 1ms, number, {}, 1100);
  }
  for (Number number = kCount - kDecodable / 1ms; number < kCount; ++number) {
    const Packet packet = stream.packet(number).value_or(Packet{});
    ASSERT_TRUE(std::ranges::equal(packet.payload, payload_for(number, 1100))) << number;
  }
  EXPECT_FALSE(stream.packet(0));
}

TEST(Stream, AGroupIsWholeOnlyOnceItsLastMissingPacketComes) {
  Streams streams;
  Stream& stream = *streams.open(kVideo);
  const auto size_after = [&](uint8_t index) {
    const Mark mark(index, false, index == 0, index == 2);
    return stream.whole_group_size(put(stream, kStart, 10 + index, mark), Stage::kReleased);
  };
  EXPECT_EQ(size_after(2), 0);
  EXPECT_EQ(size_after(0), 0);
  EXPECT_EQ(size_after(1), 3);
}

TEST(Cursors, NameExactlyThePacketsThatThePeerLacks) {
  Streams streams;
  Stream& stream = *streams.open(kVideo);
  const std::set<Number> holes{0, 17, 18, 140};
  for (Number number = 0; number < 150; ++number) {
    if (!holes.contains(number)) put(stream, kStart, number);
  }
  Message out(Channel::kTree);
  write_cursors(out, 600, streams, Stage::kReleased, kNobody, kStart);

  EXPECT_FALSE(find_cursor(out.written(), kAudio));
  const Cursor cursor = find_cursor(out.written(), kVideo).value_or(Cursor{});
  for (Number number = 0; number < 160; ++number) {
    EXPECT_EQ(cursor.lacks(number), holes.contains(number) || number >= 150) << number;
  }
}

TEST(Cursors, EightSpeakersFullOfHolesAllFitTheLimit) {
  Streams streams;
  for (uint64_t speaker = 1; speaker <= 8; ++speaker) {
    for (const MediaKind kind : {MediaKind::kAudio, MediaKind::kVideo}) {
      put(*streams.open({MemberId{speaker}, 1, kind}), kStart, 1'000'000);
    }
  }
  Message out(Channel::kTree);
  write_cursors(out, 600, streams, Stage::kReleased, kNobody, kStart);
  EXPECT_LE(out.size(), 600U);
  for (const Stream* stream : streams.live()) {
    EXPECT_TRUE(find_cursor(out.written(), stream->name()));
  }
}

}  // namespace
}  // namespace lanternhall::media
