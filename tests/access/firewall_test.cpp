// Two members reach the rendezvous, and not each other.

#include "access/devices.h"

namespace lanternhall::access {
namespace {

// The parameter is whether a kick has changed the invite's code between their leaves.
class Firewall : public testing::TestWithParam<bool> {
 protected:
  void hide_from_each_other() {
    call.tap = [](const World::Datagram& sent) {
      return sent.from == World::rendezvous() || sent.to == World::rendezvous();
    };
  }
  void change_the_code_if_asked() {
    if (!GetParam()) return;
    call.join("guest");
    ASSERT_TRUE(call[0].is_acked(call[0].request(RequestKind::kKick, "guest")));
    call.run_for(3s);
  }

  World call{CouncilPolicy::kMembers};
};

TEST_P(Firewall, BeforeAnEarlyLeaverDoesNotHoldUpTheLastOne) {
  call.gather(2);
  call[1].leave();
  change_the_code_if_asked();
  call[0].leave();
  hide_from_each_other();
  call[1].start();
  call.run_for(3s);
  call[0].start();

  EXPECT_TRUE(call[0].connects());
  call.tap = {};
  EXPECT_TRUE(call[1].connects(30s));
}

TEST_P(Firewall, BeforeANewerLogCostsARestoredMachineNoEvent) {
  call.gather(1);
  const StoredState backup = call[0].disk;
  const Invite backed_up = call[0].invite;
  change_the_code_if_asked();
  Device& keeper = call.join("keeper");
  call.run_for(3s);
  keeper.leave();
  call[0].leave();
  call[0].disk = backup;
  call[0].invite = backed_up;
  hide_from_each_other();
  keeper.start();
  call[0].start();

  // The world sees to it that no index is used again.
  EXPECT_TRUE(call[0].is_acked(call[0].chat("restored"), 20s));
}

INSTANTIATE_TEST_SUITE_P(Code, Firewall, testing::Bool());

}  // namespace
}  // namespace lanternhall::access
