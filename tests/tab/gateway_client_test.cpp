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
    client.on_message(now, gateway::encode(gateway::Welcome{}));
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

TEST_F(AGatewayClient, SendsOnlyItsHelloUntilItIsWelcomedAndThenItsLastFewDatagrams) {
  for (uint8_t number = 1; number <= 6; ++number) client.send(now, {Bytes{number}});
  client.on_open();
  std::vector<Bytes> expected{gateway::encode(gateway::Hello{.token = {9}})};
  EXPECT_EQ(sent, expected);
  client.on_message(now, gateway::encode(gateway::Welcome{}));
  client.send(now, {Bytes{7}});
  for (uint8_t number = 3; number <= 7; ++number)
    expected.push_back(gateway::encode(gateway::Datagram{Bytes{number}}));
  EXPECT_EQ(sent, expected);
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

TEST_F(AGatewayClient, GivesUpOnASocketThatNeverOpensAndWaitsBeforeTheNext) {
  wait();
  EXPECT_EQ(std::pair(opened, closed), std::pair(1, 1));
  EXPECT_GT(wait(), 100ms);
  EXPECT_EQ(opened, 2);
}

TEST_F(AGatewayClient, ReplacesASocketThatStopsAnswering) {
  welcome();
  for (int count = 0; count < 10; ++count) {
    client.send(now += 1s, {Bytes{1}});
    client.on_message(now, gateway::encode(gateway::Datagram{Bytes{1}}));
  }
  EXPECT_GT(client.deadline(), now + 20s);
  const Time silent_from = now;
  for (int count = 0; count < 10; ++count) client.send(now, {Bytes{1}});
  while (opened == 1) wait();
  EXPECT_LT(now - silent_from, 5s);
  EXPECT_EQ(closed, 1);
}

TEST_F(AGatewayClient, KeepsASocketWhoseServerDropsDatagramsAndAnswersPings) {
  welcome();
  for (int count = 0; count < 100; ++count) {
    client.send(now += 1s, {Bytes{1}});
    if (const Bytes ping = gateway::encode(gateway::Ping{}); sent.back() == ping)
      client.on_message(now, ping);
    client.on_timer(now);
  }
  EXPECT_EQ(closed, 0);
}

TEST_F(AGatewayClient, NoticesThatAnIdleSocketHasDied) {
  welcome();
  const Time silent_from = now;
  while (closed == 0) wait();
  EXPECT_LT(now - silent_from, 45s);
}

TEST_F(AGatewayClient, StopsWaitingOnceItsNeedIsUrgent) {
  client.set_need(now, GatewayClient::Need::kRoutine);
  for (int tries = 0; tries < 10; ++tries) client.on_closed(now);
  EXPECT_GT(client.deadline(), now + 6s);
  client.set_need(now + 5s, GatewayClient::Need::kUrgent);
  EXPECT_LE(client.deadline(), now + 5s);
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
