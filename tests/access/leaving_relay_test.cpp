#include "access/devices.h"

namespace lanternhall::access {
namespace {

TEST(LeavingRelay, AHostAndItsOnlyWayToTheThirdLeaveThatOneACall) {
  World call;
  call.gather(3);
  Device& host = call[0];
  Device& stayer = call[2];
  call.tap = [&](const World::Datagram& sent) {
    return !(sent.from == host.address() && sent.to == stayer.address()) &&
           !(sent.from == stayer.address() && sent.to == host.address());
  };
  call.run_for(10s);
  ASSERT_EQ(&call.host(), &host);
  ASSERT_TRUE(stayer.is_acked(stayer.chat("by the detour")));
  host.begin_to_leave();
  call[1].begin_to_leave();
  call.run_for(25s);
  const bool goes_on = stayer.is_acked(stayer.chat("alone"));

  EXPECT_TRUE(goes_on);
}

}  // namespace
}  // namespace lanternhall::access
