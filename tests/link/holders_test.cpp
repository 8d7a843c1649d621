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

// The parameter is how many at the head of the list are dead. An earlier invite names one more.
class Holders : public testing::TestWithParam<uint16_t> {};

TEST_P(Holders, IncludeTheFirstOfTheListThatAnswers) {
  const uint16_t dead = GetParam();
  for (uint8_t first = 0; first < kServers; ++first) {
    NoDriver driver;
    Context context{{.suite = &cheap_suite()}, driver, Time(1h), Random(1)};
    for (uint16_t port = 0; port < kServers; ++port)
      context.config.rendezvous.push_back(Address::v4(0x01010101, port));
    RendezvousClient client(context, CallId{first}, {});
    client.set_role({.anchor = true});

    Time held_at = kLongAgo;
    for (const Time end = context.now + 2min; context.now < end; context.now += 10ms) {
      while (const auto errand = client.poll()) {
        const uint16_t server = errand->server.port;
        if (server < dead) continue;
        rendezvous::Reply reply;
        reply.serial = errand->request.serial;
        reply.proven = true;
        client.on_reply(server, reply);
        if (server == dead) held_at = context.now;
      }
    }
    EXPECT_GT(held_at, context.now - rendezvous::kAnchorLifetime) << "call " << int{first};
  }
}

INSTANTIATE_TEST_SUITE_P(Dead, Holders, testing::Values(0, 1, 2));

}  // namespace
}  // namespace lanternhall
