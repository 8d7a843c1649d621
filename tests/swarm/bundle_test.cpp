#include "swarm/fleet/bundle.h"

#include <gmock/gmock.h>

namespace lanternhall::swarm {
namespace {

using testing::ElementsAre;

std::vector<Bytes> bundle(size_t most_bytes, const std::vector<uint16_t>& sizes) {
  std::vector<Bytes> sent;
  Bundler bundler(most_bytes, [&](ByteView each) { sent.emplace_back(each.begin(), each.end()); });
  for (const uint16_t size : sizes) bundler.add({.bytes = size}, Bytes(size, size % 251));
  bundler.flush();
  bundler.flush();
  return sent;
}

std::vector<size_t> sizes_in(ByteView bundle) {
  std::vector<size_t> sizes;
  unbundle(bundle, [&](const Envelope& /*envelope*/, ByteView datagram) {
    EXPECT_EQ(std::ranges::count(datagram, datagram.size() % 251), datagram.size());
    sizes.push_back(datagram.size());
  });
  return sizes;
}

TEST(Bundles, AreAsFullAsThePathAllowsAndALargerDatagramGoesAlone) {
  const std::vector<Bytes> sent = bundle(1000 + 2 * sizeof(Envelope), {600, 400, 1400, 0, 7});
  ASSERT_EQ(sent.size(), 3);
  EXPECT_THAT(sizes_in(sent[0]), ElementsAre(600, 400));
  EXPECT_THAT(sizes_in(sent[1]), ElementsAre(1400));
  EXPECT_THAT(sizes_in(sent[2]), ElementsAre(0, 7));
}

TEST(Bundles, EndAtADatagramThatIsCutShortOrTooLong) {
  const Bytes whole = bundle(9000, {10, 20}).at(0);
  EXPECT_THAT(sizes_in(ByteView(whole).first(whole.size() - 1)), ElementsAre(10));
  EXPECT_THAT(sizes_in(bundle(9000, {10, kMaxDatagramBytes + 1, 20}).at(0)), ElementsAre(10));
}

}  // namespace
}  // namespace lanternhall::swarm
