// A host that has slept still takes itself for the host, and must turn nobody away.

#include "access/devices.h"

namespace lanternhall::access {
namespace {

class WokenHost : public testing::TestWithParam<int> {};

TEST_P(WokenHost, CallsNoNewerLogAForkForWhatLayInItsSocket) {
  World call;
  call.gather(3);
  Device& sleeper = call[0];
  Device& last = call[1];
  Device& other = call[2];
  std::vector<World::Datagram> in_its_socket;
  call.tap = [&](const World::Datagram& sent) {
    if (sent.to == sleeper.address()) in_its_socket.push_back(sent);
    return true;
  };
  sleeper.asleep = true;
  call.run_for(200ms);
  call.tap = {};
  for (const char* meeting : {"first", "second"}) {
    for (Device* one : {&last, &other}) {
      if (!one->running()) one->start();
    }
    ASSERT_TRUE(other.is_acked(other.chat(meeting), 1min));
    other.leave();
    last.leave();
  }

  sleeper.asleep = false;
  for (const World::Datagram& kept : in_its_socket) call.carry(kept);
  call.run_for(GetParam() * 1ms);
  last.start();
  call.run_for(5s);
  ASSERT_TRUE(last.running()) << last.turned_away;
  other.start();
  EXPECT_TRUE(other.is_acked(other.chat("third"), 1min));
}

// From the lid's opening to the start of the last leaver.
INSTANTIATE_TEST_SUITE_P(Milliseconds, WokenHost, testing::Values(0, 100, 300));

TEST_P(WokenHost, RefusesNobodyANameThatWasFreedWhileItSlept) {
  World call;
  call.gather(4);
  call[0].asleep = true;
  ASSERT_TRUE(call[1].is_acked(call[1].chat("we go on"), 1min));
  call[3].leave();
  call.run_for(40s);
  call[2].leave();
  call[1].leave();
  Device& newcomer = call.add(call[3].name);
  newcomer.start();
  call.run_for(3s + GetParam() * 1ms);

  call[0].asleep = false;
  call.run_for(5s);
  EXPECT_EQ(newcomer.turned_away, "");
  call[1].start();
  EXPECT_TRUE(newcomer.connects(30s));
}

}  // namespace
}  // namespace lanternhall::access
