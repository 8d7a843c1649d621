// Which servers of a long list an anchor keeps its call at.

#include <gtest/gtest.h>

#include "core/crypto/cipher_suite.h"
#include "core/rendezvous/client.h"

namespace lanternhall {
namespace {

constexpr uint16_t kServers = 6;

struct NoDriver final : Driver {
  void send(const Address& /*to*/, ByteView /*datagram*/, Cargo /*cargo*/) override {}
  void write(DiskWrite /*write*/) override {}
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& /*event*/) override {}
};

// The longest that an anchor leaves a server unasked, once it knows that those before it are dead.
Duration refresh_interval(uint16_t watched, const CallId& call, size_t rank,
                          uint16_t servers = kServers) {
  NoDriver driver;
  Context context{{.suite = &cheap_suite()}, driver, Time(1h), Random(1)};
  for (uint16_t port = 0; port < servers; ++port)
    context.config.rendezvous.push_back(Address::v4(0x01010101, port));
  RendezvousClient client(context, call, {});
  client.set_role({.anchor = true, .rank = rank});

  Time asked_at = context.now;
  Duration longest{};
  for (const Time end = context.now + 3min; context.now < end; context.now += 10ms) {
    if (context.now > end - 1min) longest = std::max(longest, context.now - asked_at);
    while (const auto errand = client.poll()) {
      const uint16_t server = errand->server.port;
      if (server < watched) continue;
      rendezvous::Reply reply;
      reply.serial = errand->request.serial;
      reply.proven = true;
      client.on_reply(server, reply);
      if (server == watched) asked_at = context.now;
    }
  }
  return longest;
}

// The parameter is how many at the head of the list are dead. An earlier invite names one more.
class Holders : public testing::TestWithParam<uint16_t> {};

TEST_P(Holders, IncludeTheFirstOfTheListThatAnswers) {
  for (uint8_t call = 0; call < kServers; ++call) {
    SCOPED_TRACE(int{call});
    const Duration first = refresh_interval(GetParam(), {call}, 0);
    const Duration second = refresh_interval(GetParam(), {call}, 1);
    EXPECT_LT(std::max(first, second), rendezvous::kAnchorLifetime);
    // So that it refills as quickly as the others after a restart.
    EXPECT_LE(std::min(first, second), 4s);
  }
}

INSTANTIATE_TEST_SUITE_P(Dead, Holders, testing::Values(0, 1, 2));

TEST(AddedServers, TheFirstRefillsQuicklyThoughAnAnchorHasAShorterList) {
  for (uint8_t call = 0; call < kServers; ++call) {
    for (uint16_t hosts_list = 1; hosts_list <= 3; ++hosts_list) {
      for (uint16_t guests_list = 1; guests_list <= 3; ++guests_list) {
        EXPECT_LE(std::min(refresh_interval(0, {call}, 0, hosts_list),
                           refresh_interval(0, {call}, 1, guests_list)),
                  4s)
            << int{call} << " " << hosts_list << " " << guests_list;
      }
    }
  }
}

}  // namespace
}  // namespace lanternhall
