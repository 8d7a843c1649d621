#include "browser/servers.h"

#include <gmock/gmock.h>

namespace lanternhall::browser {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

struct DeadSockets final : WebSocket {
  void open(size_t /*server*/, std::string_view /*url*/) override {}
  void send(size_t /*server*/, ByteView /*message*/) override {}
  void close(size_t /*server*/) override {}
};

TEST(APagesServers, EachOfferTheirOwnTurnWithItsLatestPassword) {
  DeadSockets sockets;
  Servers servers(sockets, "example.org", Secret{1}, 1, Time{1h});
  const auto offer = [&](uint8_t server, std::string_view url, std::string_view password) {
    gateway::Welcome welcome{.place = server};
    for (const std::string_view name : {"a:7100", "b:7100", "c:7100"})
      welcome.servers.push_back({name, "https://example.org"});
    gateway::Turn turn{.user = "page", .password = password};
    turn.urls.push_back(url);
    welcome.turn = turn;
    servers.on_message(Time{1h}, server, gateway::encode(welcome));
  };
  offer(0, "turn:a", "expired");
  offer(1, "turn:b", "second");
  offer(0, "turn:a", "renewed");
  EXPECT_THAT(servers.ice_servers().with_turn,
              AllOf(HasSubstr(R"("renewed","urls":["turn:a"])"),
                    HasSubstr(R"("second","urls":["turn:b"])"), Not(HasSubstr("expired"))));
}

}  // namespace
}  // namespace lanternhall::browser
