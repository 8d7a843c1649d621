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

TEST(Reentry, GetsPastALineThatItsHostDatedDaysAgo) {
  World call;
  call.keep_chat_for_days(1);
  Device& host = call.join("ada");
  Device& bo = call.join("bo");
  // They keep each other company, since one who has heard nobody hands on no chat.
  for (const char* name : {"cy", "di"}) {
    Device& guest = call.add(name);
    guest.clock_behind = -72h;
    guest.start();
    ASSERT_TRUE(guest.connects());
  }
  call.run_for(3s);
  bo.kill();
  ASSERT_TRUE(host.is_acked(host.chat("minutes")));
  call.run_for(1s);
  call.tap = [](const World::Datagram& datagram) { return datagram.to != World::rendezvous(); };
  host.kill();
  call.run_for(6s);
  bo.start();
  EXPECT_TRUE(call.run_until([&] { return !bo.applied(EventKind::kChat).empty(); }));
}

}  // namespace
}  // namespace lanternhall::access
