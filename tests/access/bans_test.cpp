#include "access/devices.h"

namespace lanternhall::access {
namespace {

// The first may be a friend who left early, or the same person. Nothing tells which.
TEST(Kick, BansOneIdentityAndASecondBansAnEarlierOneWithoutItsReturning) {
  World call;
  call.gather(2);
  Device& friendly = call.join("friend");
  friendly.leave();
  Device& earlier = call.join("pest");
  earlier.leave();
  call.join("pest again");
  for (const char* name : {"pest again", "pest"})
    ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, name)));

  friendly.start();
  EXPECT_TRUE(friendly.connects());
  earlier.start();
  EXPECT_TRUE(call.run_until([&] { return earlier.kicked(); }));
}

}  // namespace
}  // namespace lanternhall::access
