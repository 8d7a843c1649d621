#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kIpAndUdpBytes = 28;

std::string text_of_size(size_t size) {
  std::string text(size, ' ');
  for (size_t at = 0; at < size; ++at) text[at] = static_cast<char>('a' + at * 7 % 26);
  return text;
}

TEST(Pieces, MessagesOfEverySizePassAnMtuOf1200DirectOrRelayed) {
  Mesh mesh(1, cheap_suite());
  mesh.tap = [](const Packet& packet) { return packet.bytes.size() + kIpAndUdpBytes <= 1200; };
  Node& open = mesh.join();
  Node& a = mesh.join({.nat = NatKind::kSymmetric});
  Node& b = mesh.join({.nat = NatKind::kSymmetric});
  std::vector<std::string> said;
  for (size_t size = 1000; size <= kMaxMessageBytes - 2; ++size) {
    said.push_back(text_of_size(size));
    a.say(open, said.back());
    a.say(b, said.back());
    mesh.run_for(10ms);
  }
  mesh.run_for(200ms);

  EXPECT_EQ(a.path_to(b), Path::kRelayed);
  EXPECT_TRUE(open.heard == said);
  EXPECT_TRUE(b.heard == said);
}

TEST(Pieces, StopOnceThePathHasProvedLargeEnough) {
  Mesh mesh;
  Node& a = mesh.join();
  Node& b = mesh.join();
  const auto datagrams_for_one = [&] {
    const uint64_t before = a.counters().datagrams_sent;
    a.say(b, text_of_size(1400));
    const uint64_t sent = a.counters().datagrams_sent - before;
    mesh.run_for(100ms);
    return sent;
  };

  EXPECT_GE(datagrams_for_one(), 2U);
  for (int more = 0; more < 10; ++more) datagrams_for_one();
  EXPECT_EQ(datagrams_for_one(), 1U);
}

TEST(Pieces, AreJoinedInEitherOrderAndOnlyWithTheirOwn) {
  const Bytes first{1, 2};
  const Bytes second{3};
  const Time now{1h};
  link::Reassembly reassembly;

  EXPECT_FALSE(reassembly.add(now, BootId{1}, {7, Channel::kLog, true, second}));
  EXPECT_FALSE(reassembly.add(now, BootId{2}, {7, Channel::kLog, false, first}));
  EXPECT_FALSE(reassembly.add(now, BootId{1}, {8, Channel::kLog, false, first}));
  EXPECT_THAT(reassembly.add(now, BootId{1}, {7, Channel::kLog, false, first}).value_or(Bytes{}),
              ElementsAre(1, 2, 3));
  EXPECT_THAT(
      reassembly.add(now + 2s, BootId{1}, {8, Channel::kLog, true, second}).value_or(Bytes{}),
      IsEmpty());
}

}  // namespace
}  // namespace lanternhall::mesh
