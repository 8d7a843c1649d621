#include <gmock/gmock.h>

#include "core/rendezvous/protocol.h"
#include "swarm/servers/aliases.h"
#include "swarm/servers/server_paths.h"

namespace lanternhall::swarm {
namespace {

constexpr Address kReal = Address::v4(0x7f000001, 1000);
constexpr Address kModelled = Address::v4(0x40000001, 7400);

class Translation : public testing::Test {
 protected:
  Bytes translated(const auto& message) {
    std::array<uint8_t, rendezvous::kMaxBytes> buffer{};
    Writer out(buffer);
    write(out, message);
    Aliases aliases({0x7f000001, kReal.port});
    EXPECT_EQ(aliases.alias_of({.from_ip = 0x40000001, .from_port = kModelled.port}), kReal);
    return aliases.translate(out.written());
  }

  Bytes note_ = Bytes(100, 7);
};

TEST_F(Translation, AReplyShowsNoRealSocket) {
  const Bytes bytes = translated(
      rendezvous::Reply{.seen_at = kReal, .count = 2, .entries = {{{kReal, note_}, {{}, note_}}}});
  const auto reply = rendezvous::read_reply(bytes).value_or(rendezvous::Reply{});
  ASSERT_EQ(reply.count, 2);
  EXPECT_EQ(reply.seen_at, kModelled);
  EXPECT_EQ(reply.entries[0].address, kModelled);
  EXPECT_FALSE(is_known(reply.entries[1].address));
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

TEST(Aliases, TellApartCallsWhoseMembersHaveTheSameAddress) {
  Aliases aliases({0x7f000001, kReal.port});
  const Envelope first{.mark = 1, .from_ip = 5, .from_port = 6};
  const Envelope second{.mark = 2, .from_ip = 5, .from_port = 6};
  EXPECT_EQ(aliases.alias_of(first), kReal);
  const Envelope* found = aliases.find(aliases.alias_of(second).value_or(kReal));
  ASSERT_NE(found, nullptr);
  EXPECT_EQ(found->mark, 2);
  EXPECT_EQ(aliases.alias_of(first), kReal);
  EXPECT_EQ(aliases.find(Address::v4(0x7f000003, kReal.port)), nullptr);
}

TEST(ServerPaths, OnlyAServerThatAnswersNothingIsProbedAndAfterASecondSilent) {
  ServerPaths paths(2);
  std::array<int, 2> probes{};
  const auto probe = [&](size_t server) { ++probes[server]; };
  for (Duration quiet{}; quiet <= 2s; quiet += ServerPaths::kProbeInterval) {
    paths.hear(0);
    EXPECT_EQ(paths.review(probe), quiet == 1s);
    EXPECT_FALSE(paths.is_silent(0));
    EXPECT_EQ(paths.is_silent(1), quiet >= 1s);
  }
  EXPECT_THAT(probes, testing::ElementsAre(0, 8));
  paths.hear(1);
  EXPECT_TRUE(paths.review(probe));
  EXPECT_FALSE(paths.is_silent(1));
}

}  // namespace
}  // namespace lanternhall::swarm
