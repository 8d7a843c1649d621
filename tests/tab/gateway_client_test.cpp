#include "browser/gateway_client.h"

#include <gtest/gtest.h>

#include "browser/page_clock.h"

namespace lanternhall::browser {
namespace {

class AGatewayClient : public testing::Test, private WebSocket {
 protected:
  AGatewayClient() { client.on_timer(now); }

  void welcome() {
    client.on_open();
    client.on_message(gateway::encode(gateway::Welcome{}));
  }
  Duration wait() {
    const Time before = std::exchange(now, client.deadline());
    client.on_timer(now);
    return now - before;
  }

  Time now{1h};
  int opened = 0;
  int closed = 0;
  std::vector<Bytes> sent;
  GatewayClient client{*this, 0, "", Secret{9}, 1};

 private:
  void open(size_t /*server*/, std::string_view /*url*/) override { ++opened; }
  void send(size_t /*server*/, ByteView message) override {
    sent.emplace_back(message.begin(), message.end());
  }
  void close(size_t /*server*/) override { ++closed; }
};

TEST_F(AGatewayClient, SendsNothingButItsHelloUntilItIsWelcomed) {
  client.send(now, {Bytes{1}});
  welcome();
  client.send(now, {Bytes{2}});
  EXPECT_EQ(sent, (std::vector{gateway::encode(gateway::Hello{.token = {9}}),
                               gateway::encode(gateway::Datagram{Bytes{2}})}));
}

TEST_F(AGatewayClient, BacksOffToAFewSecondsAndStartsAfreshOnceWelcomed) {
  Duration last{};
  for (int tries = 0; tries < 50; ++tries) {
    client.on_closed(now);
    last = wait();
  }
  EXPECT_EQ(opened, 51);
  EXPECT_GE(last, 3s);
  EXPECT_LE(last, 5s);
  welcome();
  client.on_closed(now);
  EXPECT_LT(wait(), 400ms);
}

TEST_F(AGatewayClient, ReplacesASocketThatNeverOpensOrStopsAnswering) {
  wait();
  EXPECT_EQ(std::pair(opened, closed), std::pair(2, 1));
  welcome();
  for (int count = 0; count < 10; ++count) {
    client.send(now, {Bytes{1}});
    client.on_message(gateway::encode(gateway::Datagram{Bytes{1}}));
  }
  EXPECT_EQ(client.deadline(), kNever);
  for (int count = 0; count < 10; ++count) client.send(now, {Bytes{1}});
  EXPECT_LT(wait(), 5s);
  EXPECT_EQ(std::pair(opened, closed), std::pair(3, 2));
}

TEST(PageClock, CountsASleepAndNeverGoesBack) {
  PageClock clock;
  const Time start = clock.read(1s, 1000s);
  EXPECT_EQ(clock.read(2s, 1001s + 90ms) - start, 1s);
  EXPECT_EQ(clock.read(3s, 1062s + 90ms) - start, 62s);
  EXPECT_EQ(clock.read(4s, 500s) - start, 63s);
  EXPECT_EQ(clock.read(5s, 511s) - start, 74s);
}

}  // namespace
}  // namespace lanternhall::browser
