#include "keeper/three_servers.h"

// Server 0 moves. The bed has one machine for it, which plays the old and the new in turn, and the
// old one's name may lead to it again at any time.
namespace lanternhall::keeper::testing {
namespace {

class AMovedServer : public ThreeServers {
 protected:
  void start_with(uint64_t placement, Time disk_of = kNever) {
    bed.server(0).config().placement = placement;
    bed.restart(0, disk_of);
  }
  void move() {
    start_with(1, backup);
    ASSERT_TRUE(comes_to_serve(0));
  }
  bool gives_up() {
    const auto condition = [this] { return bed.server(0).server()->condition(); };
    bed.run_until([&] { return condition() >= Condition::kServing; });
    return condition() == Condition::kMoved;
  }
};

TEST_F(AMovedServer, CatchesUpWhileTheCallGoesOn) {
  ASSERT_TRUE(ada.say("before"));
  move();
  bed.run_for(10s);
  bed.server(1).stop();
  EXPECT_TRUE(ada.say("after"));
  EXPECT_EQ(inherited_without(1), ada.texts());
}

TEST_F(AMovedServer, AnswersOnlyOnceBothPartnersRefuseItsOldMachine) {
  cut_between(0, 2);
  start_with(1);
  EXPECT_FALSE(comes_to_serve(0, 2min));
  bed.heal();
  EXPECT_TRUE(comes_to_serve(0));
  // From then on one partner is enough again.
  bed.run_for(1s);
  cut_between(0, 2);
  start_with(1);
  EXPECT_TRUE(comes_to_serve(0));
}

TEST_F(AMovedServer, LeavesAnOldMachineThatGivesUpWhateverItsDisk) {
  move();
  for (const Time disk_of : {backup, kLongAgo, kNever}) {
    start_with(0, disk_of);
    EXPECT_TRUE(gives_up());
    EXPECT_TRUE(ada.say("without it"));
  }
  start_with(2);
  EXPECT_TRUE(comes_to_serve(0));
}

TEST_F(AMovedServer, IsKnownToAPartnerWhoseDiskIsSetBack) {
  move();
  bed.server(0).stop();
  bed.restart(1, backup);
  bed.run_for(2s);
  cut_between(0, 2);
  start_with(0, backup);
  EXPECT_TRUE(gives_up());
}

// The third server has long been away, so the first holds the second's pledge. It is then cut off
// and moved, and later the second's disk is set back to before that.
class AnOldMachine : public ThreeServers, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(RunningCrashedOrRebooted, AnOldMachine, ::testing::Range(0, 3));

TEST_P(AnOldMachine, MakesNoQuorumWithAPartnersOldDisk) {
  bed.server(2).stop();
  bed.run_for(2min);
  backup = bed.now;
  bed.set_named(0, false);
  const size_t machine = bed.add_machine_for(0);
  bed.server(machine).config().placement = 1;
  bed.restart(machine);
  bed.restart(2);
  ASSERT_TRUE(bed.run_until([&] { return bed.serves(machine) && bed.serves(2); }, 12min));
  ada.is_up = false;
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host() && bo.say("after the move"));
  bo.is_up = false;

  for (const size_t server : {machine, size_t{2}}) bed.server(server).stop();
  bed.restart(1, backup);
  if (GetParam() == 1) bed.restart(0);
  if (GetParam() == 2) reboot(0);
  bed.set_named(0, true);
  EXPECT_FALSE(comes_to_serve(1));
  EXPECT_FALSE(bed.add(3).host());
}

}  // namespace
}  // namespace lanternhall::keeper::testing
