#include "core/keeper/wire/channel.h"
#include "keeper/three_servers.h"

// A server that copies many calls must leave its partners the time to serve the live ones.
namespace lanternhall::keeper::testing {
namespace {

class Refill : public ThreeServers {
 protected:
  static constexpr uint8_t kCalls = 120;

  void SetUp() override {
    ThreeServers::SetUp();
    for (uint8_t call = 1; call <= kCalls; ++call) {
      Member& host = bed.add(bed.config_of(1, call));
      ASSERT_TRUE(host.create());
      for (int line = 0; line < 30; ++line) host.append("a line");
      ASSERT_TRUE(host.say("last"));
      host.is_up = false;
    }
  }

  // The healthy servers take that long over each datagram of the first one, and all datagrams wait
  // in one queue.
  void slow_down(Duration each) {
    bed.tap = [this, each](const Address& from, const Address& to, const Bytes& /*datagram*/) {
      for (const size_t server : {1, 2}) {
        if (from != Bed::address_of(0) || to != Bed::address_of(server)) continue;
        Time& free_at = free_at_[server];
        free_at = std::max(free_at, bed.now + bed.delay) + each;
        longest_queue = std::max(longest_queue, free_at - bed.now - bed.delay);
        bed.freeze(server, free_at - bed.now);
      }
      return true;
    };
  }

  Duration longest_queue{};

 private:
  std::array<Time, kMaxServers> free_at_{};
};

TEST_F(Refill, KeepsThePartnersQueuesShort) {
  slow_down(10ms);
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(comes_to_serve(0, 30s));
  EXPECT_EQ(bed.counters(0).records, kCalls + 1);
  EXPECT_LT(longest_queue, 200ms);
}

TEST_F(Refill, AsksLittleOfPartnersThatStopAnswering) {
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(bed.run_until([&] { return bed.counters(0).pages_copied > 0; }));
  int asked = 0;
  bed.tap = [&](const Address& from, const Address& /*to*/, const Bytes& /*datagram*/) {
    asked += from == Bed::address_of(0) ? 1 : 0;
    return from != Bed::address_of(0);
  };
  bed.run_for(5s);
  EXPECT_LT(asked, 200);
  bed.tap = nullptr;
  EXPECT_TRUE(comes_to_serve(0));
}

TEST_F(Refill, GetsASmallShareOfPartnersThatAreBehind) {
  for (const size_t server : {1, 2}) bed.server(server).set_pace(Pace::kBehind);
  bed.restart(0, kLongAgo);
  EXPECT_FALSE(comes_to_serve(0, 2s));
  EXPECT_TRUE(ada.say("meanwhile"));
  EXPECT_TRUE(comes_to_serve(0, 60s));
}

}  // namespace
}  // namespace lanternhall::keeper::testing
