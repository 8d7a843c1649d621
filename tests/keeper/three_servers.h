#pragma once

#include <gmock/gmock.h>

#include "keeper/bed.h"

namespace lanternhall::keeper::testing {

class ThreeServers : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    bed.run_for(2s);
    backup = bed.now;
  }
  void cut_between(size_t a, size_t b) { bed.set_cut(Bed::address_of(a), Bed::address_of(b)); }
  void cut(const Member& member, size_t server) {
    bed.set_cut(member.address, Bed::address_of(server));
  }
  void cut_off(size_t server) {
    cut_between(server, (server + 1) % 3);
    cut_between(server, (server + 2) % 3);
  }
  bool comes_to_serve(size_t server, Duration within = 10s) {
    return bed.run_until([&] { return bed.serves(server); }, within);
  }
  void stop_in_good_order(size_t index) {
    Server& server = *bed.server(index).server();
    server.retire(bed.now);
    server.poll(bed.now);
    EXPECT_TRUE(bed.run_until([&] { return server.has_retired(); }, 1s));
    bed.server(index).lose_power();
  }
  void reboot(size_t index) {
    bed.server(index).lose_power();
    bed.restart(index);
  }
  void start_on_copy(size_t server, Time of) {
    bed.server(server).lose_power();
    bed.server(server).config().is_copy = true;
    bed.restart(server, of);
    bed.server(server).config().is_copy = false;
  }
  // For its next start.
  void order_to_go_on_alone(size_t index) {
    ServerConfig& config = bed.server(index).config();
    config.servers.clear();
    config.server = 0;
    config.restore = config.has_new_key = true;
    config.former_secret = std::exchange(config.secret, secret_of(101));
  }
  void await_pledges() { bed.run_for(ServerConfig{}.pledge_after + 1s); }
  // By a newcomer who cannot reach that server.
  Texts inherited_without(size_t server) {
    ada.is_up = false;
    Member& heir = bed.add(9);
    cut(heir, server);
    EXPECT_TRUE(heir.host());
    return heir.texts();
  }

  Bed bed{3};
  Member& ada = bed.add(1);
  Time backup;
};

}  // namespace lanternhall::keeper::testing
