#include <gmock/gmock.h>

#include "core/rendezvous/protocol.h"
#include "swarm/servers/aliases.h"
#include "swarm/servers/server_paths.h"

namespace lanternhall::swarm {
namespace {

constexpr Address kReal = Address::v4(0x7f000001, 1000);
constexpr Address kModelled = Address::v4(0x40000001, 7400);
constexpr Address kUntold = Address::v4(0x7f000001, 1001);

class Translation : public testing::Test {
 protected:
  Bytes translated(const auto& message) {
    std::array<uint8_t, rendezvous::kMaxBytes> buffer{};
    Writer out(buffer);
    write(out, message);
    Aliases aliases;
    aliases.add(kReal, kModelled);
    return aliases.translate(out.written());
  }

  Bytes note_ = Bytes(100, 7);
};

TEST_F(Translation, AReplyShowsNoRealSocket) {
  const Bytes bytes = translated(rendezvous::Reply{
      .seen_at = kReal, .count = 3, .entries = {{{kReal, note_}, {kUntold, note_}, {{}, note_}}}});
  const auto reply = rendezvous::read_reply(bytes).value_or(rendezvous::Reply{});
  ASSERT_EQ(reply.count, 3);
  EXPECT_EQ(reply.seen_at, kModelled);
  EXPECT_EQ(reply.entries[0].address, kModelled);
  EXPECT_FALSE(is_loopback(reply.entries[1].address));
  EXPECT_FALSE(is_known(reply.entries[2].address));
}

TEST_F(Translation, IntroductionsAndLettersNameTheModelsAddress) {
  const Bytes introduction = translated(rendezvous::Introduction{1, {kReal, note_}});
  EXPECT_EQ(rendezvous::read_introduction(introduction)
                .value_or(rendezvous::Introduction{})
                .entry.address,
            kModelled);
  const Bytes delivery = translated(rendezvous::Delivery{.address = kReal, .body = note_});
  EXPECT_EQ(rendezvous::read_delivery(delivery).value_or(rendezvous::Delivery{}).address,
            kModelled);
}

TEST(ServerPaths, OnlyAServerThatAnswersNothingForASecondIsSilent) {
  EventLoop loop;
  UdpBuffers buffers(loop);
  const Address any = Address::v4(INADDR_LOOPBACK, 0);
  UdpSocket own(buffers, any, nullptr);
  const UdpSocket live(buffers, any, nullptr);
  const UdpSocket dead(buffers, any, nullptr);
  std::atomic<bool> interrupted = false;
  const Machine machine{.servers = {live.address(), dead.address()}, .interrupted = interrupted};
  ServerPaths paths(machine, loop);
  for (Duration quiet{}; quiet <= 2s; quiet += ServerPaths::kProbeInterval) {
    EXPECT_EQ(paths.hear(live.address()), 0);
    EXPECT_EQ(paths.probe(own), quiet == 1s);
    EXPECT_FALSE(paths.is_silent(0));
    EXPECT_EQ(paths.is_silent(1), quiet >= 1s);
  }
  paths.hear(dead.address());
  EXPECT_TRUE(paths.probe(own));
  EXPECT_FALSE(paths.is_silent(1));
}

}  // namespace
}  // namespace lanternhall::swarm
