// What a newcomer is told agrees with the log, though names change hands as it comes.

#include "access/devices.h"

namespace lanternhall::access {
namespace {

// The parameter is how long after the namesake has started the name's holder leaves, in ms.
class Namesake : public testing::TestWithParam<int> {};

TEST_P(Namesake, ThatWasRefusedIsNotLetInByARepeatOfItsKnock) {
  World call;
  call.gather(5);
  Device& holder = call.join("sam");
  call.one_way = 100ms;
  call.run_for(2s);
  Device& namesake = call.add("sam");
  namesake.start();
  call.run_for(GetParam() * 1ms);
  holder.leave();
  call.run_for(5s);

  EXPECT_EQ(std::ranges::count(call[0].members(), "sam"), namesake.turned_away.empty() ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, Namesake, testing::Range(0, 1000, 100));

// The name's holder is the host, and leaves while the namesake's downlink stalls for 1.5 s.
bool is_refused_and_let_in(Duration stalls_after) {
  std::vector<World::Datagram> held;
  World call;
  call.gather(5);
  Device& holder = call.join("sam");
  EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kTransferHost, "sam")));
  call.run_for(3s);
  Device& namesake = call.add("sam");
  namesake.start();
  call.run_for(stalls_after);
  call.tap = [&](const World::Datagram& datagram) {
    if (datagram.to == namesake.address()) held.push_back(datagram);
    return datagram.to != namesake.address();
  };
  call.run_for(100ms);
  holder.begin_to_leave();
  call.run_for(1400ms);
  call.tap = nullptr;
  for (const World::Datagram& datagram : held) call.carry(datagram);
  call.run_for(8s);
  return !namesake.turned_away.empty() &&
         std::ranges::count(call[0].applied(EventKind::kJoin), "sam", &Applied::from) > 1;
}

TEST(Newcomer, ThatOneHostRefusedIsNotLetInByTheNext) {
  for (Duration stalls_after = 0ms; stalls_after <= 200ms; stalls_after += 10ms)
    EXPECT_FALSE(is_refused_and_let_in(stalls_after)) << stalls_after / 1ms << " ms";
}

std::vector<std::string> hosts_named_by(const Device& device) {
  std::vector<std::string> hosts;
  for (const Event& event : device.events) {
    if (const auto* host = std::get_if<HostChanged>(&event)) hosts.push_back(host->name);
  }
  return hosts;
}

TEST(Newcomer, NamesTheHostByItsPresentName) {
  World call;
  call.gather(3);
  Device& guest = call.join("bo");
  for (int line = 0; line < 15; ++line)
    ASSERT_TRUE(guest.is_acked(guest.chat(std::to_string(line) + std::string(800, 'x'))));
  guest.leave();
  guest.name = "robert";
  guest.start();
  ASSERT_TRUE(guest.connects());
  call.run_for(2s);
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kTransferHost, "robert")));

  const Device& newcomer = call.join("newcomer");
  call.run_for(5s);
  EXPECT_THAT(hosts_named_by(newcomer), testing::ElementsAre("robert"));
}

std::string host_named_after_a_sleep_through_its_rename(bool has_path) {
  World call;
  call.gather(5);
  Device& guest = call.join("bo");
  Device& sleeper = call.join("sleeper");
  sleeper.asleep = true;
  for (int line = 0; line < 15; ++line)
    EXPECT_TRUE(guest.is_acked(guest.chat(std::to_string(line) + std::string(800, 'x'))));
  guest.leave();
  guest.name = "robert";
  guest.start();
  EXPECT_TRUE(guest.connects());
  call.run_for(2s);
  EXPECT_TRUE(call[0].is_acked(call[0].request(RequestKind::kTransferHost, "robert")));

  call.tap = [&](const World::Datagram& datagram) {
    return has_path || datagram.from != guest.address() || datagram.to != sleeper.address();
  };
  sleeper.asleep = false;
  call.run_for(5s);
  return hosts_named_by(sleeper).back();
}

TEST(Sleeper, NamesTheHostByTheNameThatItTookMeanwhile) {
  EXPECT_EQ(host_named_after_a_sleep_through_its_rename(/*has_path=*/true), "robert");
}

// Its link and its ledger agree on the host's earlier run.
TEST(Sleeper, NamesARenamedHostRightlyBeforeItHasALinkToIt) {
  EXPECT_EQ(host_named_after_a_sleep_through_its_rename(/*has_path=*/false), "robert");
}

}  // namespace
}  // namespace lanternhall::access
