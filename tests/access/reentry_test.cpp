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
  // Ada moderates and Cy keeps her company, since chat is otherwise not handed on.
  for (const char* name : {"ada", "cy"}) {
    Device& member = call.add(name);
    member.clock_behind = -72h;
    member.start();
    ASSERT_TRUE(member.connects());
  }
  Device& host = call.join("di");
  Device& bo = call.join("bo");
  ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kTransferHost, "di")));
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
