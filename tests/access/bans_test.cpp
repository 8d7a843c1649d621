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

// A machine that is restored from a copy goes on from an old log, in which it may kick anyone.
TEST(Hearsay, OfAKickThatIsNotInTheLogLocksNobodyOut) {
  World call{CouncilPolicy::kMembers};
  call.may_fork = true;
  call.gather(1);
  Device& alice = call.join("alice");
  Device& one = call.join("one");
  alice.leave();
  one.leave();
  call.run_for(1s);
  Device& restored = call.second_device_of(call[0]);
  restored.disk = call[0].disk;
  one.start();
  ASSERT_TRUE(one.connects());
  call.join("other");
  call.run_for(3s);
  call[0].leave();

  call.tap = [&](const World::Datagram& sent) {
    const auto is_apart = [&](const Address& end) {
      return end == restored.address() || end == World::rendezvous();
    };
    return is_apart(sent.from) == is_apart(sent.to);
  };
  call.run_for(30s);
  restored.start();
  ASSERT_TRUE(restored.is_acked(restored.request(RequestKind::kKick, "alice"), 40s));
  call.tap = nullptr;
  call.run_for(10s);
  restored.kill();
  call.run_for(5s);

  alice.start();
  EXPECT_TRUE(alice.connects());
  EXPECT_TRUE(one.is_acked(one.chat("hello, alice")));
}

}  // namespace
}  // namespace lanternhall::access
