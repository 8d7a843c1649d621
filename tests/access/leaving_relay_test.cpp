#include <gtest/gtest-spi.h>

#include "access/devices.h"

namespace lanternhall::access {
namespace {

// The host and the third reach each other only through the second.
void gather_in_a_line(World& call) {
  call.gather(3);
  call.tap = [host = call[0].address(), third = call[2].address()](const World::Datagram& sent) {
    return !(sent.from == host && sent.to == third) && !(sent.from == third && sent.to == host);
  };
  call.run_for(10s);
}

TEST(LeavingRelay, IsNotHeldForAHostThatStays) {
  World call;
  gather_in_a_line(call);
  ASSERT_EQ(&call.host(), &call[0]);
  ASSERT_TRUE(call[2].is_acked(call[2].chat("by the detour")));
  call[1].begin_to_leave();
  call.run_for(2s);

  EXPECT_FALSE(call[1].running());
  EXPECT_EQ(call[0].applied(EventKind::kLeave).size(), 1U);
}

TEST(LeavingTogether, AHostAndItsOnlyWayToTheThirdLeaveThatOneACall) {
  World call{CouncilPolicy::kMembers};
  gather_in_a_line(call);
  Device& host = call[0];
  Device& stayer = call[2];
  ASSERT_EQ(&call.host(), &host);
  ASSERT_TRUE(stayer.is_acked(stayer.chat("by the detour")));
  host.begin_to_leave();
  call[1].begin_to_leave();
  call.run_for(25s);
  EXPECT_TRUE(stayer.is_acked(stayer.chat("alone")));
}

}  // namespace
}  // namespace lanternhall::access
