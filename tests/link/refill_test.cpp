#include <gtest/gtest.h>

#include <utility>

#include "check/base/forwarding_suite.h"
#include "core/rendezvous/protocol.h"
#include "core/rendezvous/server.h"

namespace lanternhall::rendezvous {
namespace {

class CountingSuite final : public check::ForwardingSuite {
 public:
  CountingSuite() : ForwardingSuite(cheap_suite()) {}

  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override {
    ++checks;
    return ForwardingSuite::verify(key, bytes, signature);
  }

  mutable size_t checks = 0;
};

class Refill : public testing::Test, private RendezvousServer::Output {
 protected:
  Reply ask(uint64_t call, uint32_t who, Request request) {
    static constexpr std::array<uint8_t, InviteKey::kOverheadBytes> kNote{};
    request.call = std::bit_cast<CallId>(std::array{call, call});
    request.token = who;
    request.note = kNote;
    const SigningKey key = suite.signing_key(suite.hash({}, request.call));
    request.warrant = {key.key, suite.sign(key, signed_part(request)), kNote};
    std::array<uint8_t, kMaxBytes> buffer;
    Writer out(buffer);
    write(out, request);
    server.handle_datagram(now, Address::v4(who, 1), out.written());
    return read_reply(reply_).value_or(Reply{});
  }

  CountingSuite suite;
  Time now{1h};
  RendezvousServer server{suite, {1}, *this};

 private:
  void send(const Address& /*to*/, ByteView datagram) override {
    if (is_reply(datagram)) reply_.assign(datagram.begin(), datagram.end());
  }

  Bytes reply_;
};

// A core checks some 15,000 signatures a second, and has as many requests again to answer.
TEST_F(Refill, OfFortyThousandCallsTakesFewChecksAndFindsEachWithOneMore) {
  constexpr size_t kCalls = 40'000;
  for (size_t call = 0; call < kCalls; ++call, now += kQuickRefresh / kCalls) {
    for (const uint32_t anchor : {1, 2}) {
      // Its only server has been silent, so it asks to be introduced.
      const uint64_t cookie = ask(call, anchor, {.anchor = true, .seeking = true}).cookie;
      ASSERT_TRUE(ask(call, anchor, {.cookie = cookie, .anchor = true}).proven);
    }
  }
  EXPECT_LT(std::exchange(suite.checks, 0), 6000U);

  for (size_t call = 0; call < kCalls; ++call) ASSERT_GT(ask(call, 3, {.seeking = true}).count, 0U);
  EXPECT_LE(suite.checks, kCalls);
}

}  // namespace
}  // namespace lanternhall::rendezvous
