#include "access/devices.h"

namespace lanternhall::access {
namespace {

TEST(Reentry, TakesHigherGenerationsThoughTheClockWentBack) {
  World call;
  call.gather(2);
  call.tap = [](const World::Datagram& datagram) { return datagram.to != World::rendezvous(); };
  call.run_for(6s);
  call[1].max_children = 0;
  for (int run = 0; run < 3; ++run) {
    const Generation before = call[1].stats().generation;
    call[1].kill();
    call[1].clock_behind += 2min;
    call[1].start();
    call.run_for(6s);
    EXPECT_EQ(call[1].stats().parent, "m0") << run;
    EXPECT_GT(call[1].stats().generation, before) << run;
  }
}

}  // namespace
}  // namespace lanternhall::access
