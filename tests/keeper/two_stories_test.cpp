#include "keeper/three_servers.h"

// Pairs of stories that leave those who must decide with the same disks and the same silence. What
// is right in the one is therefore done in the other. journal/pledges.md has the reasoning.
namespace lanternhall::keeper::testing {
namespace {

class TwoStories : public ThreeServers, public ::testing::WithParamInterface<bool> {
 protected:
  // From the moment of the backup, at which it had those rows.
  void boot_with(size_t server, const std::vector<Bytes>& rows, bool is_old) {
    is_old ? bed.restart(server, backup) : reboot(server);
    EXPECT_EQ(bed.server(server).rows(), rows);
  }
};

INSTANTIATE_TEST_SUITE_P(Both, TwoStories, ::testing::Bool());

TEST_P(TwoStories, APowerCutJustAfterADeathCannotBeToldFromAnOldDisk) {
  const bool is_old = GetParam();
  const std::vector<Bytes> second = bed.server(1).rows();
  const std::vector<Bytes> third = bed.server(2).rows();
  cut_off(2);
  cut(ada, 2);
  if (is_old) ASSERT_TRUE(ada.say("on two disks"));
  ada.is_up = false;
  bed.server(0).stop();
  bed.server(1).stop();
  bed.run_for(backup + 1s - bed.now);
  boot_with(1, second, is_old);
  EXPECT_EQ(bed.server(2).rows(), third);
  bed.heal();
  EXPECT_FALSE(comes_to_serve(1));

  bed.restart(0);
  ASSERT_TRUE(comes_to_serve(1));
  EXPECT_EQ(std::ranges::count(inherited_without(0), "on two disks"), is_old ? 1 : 0);
}

// The second and third go on after a reboot. So nothing may be confirmed by the first and third
// that the third's old disk would then hide.
TEST_P(TwoStories, ARebootCannotBeToldFromAnOldDiskThatMetTheLongGoneServer) {
  const bool is_old = GetParam();
  bed.server(0).stop();
  bed.run_for(2min);
  backup = bed.now;
  const std::vector<Bytes> third = bed.server(2).rows();
  cut_off(1);
  cut(ada, 1);
  if (is_old) {
    bed.restart(0);
    EXPECT_FALSE(ada.say("would be lost"));
    bed.server(0).stop();
  }
  ada.is_up = false;
  bed.server(2).stop();
  bed.run_for(backup + 20s - bed.now);
  boot_with(2, third, is_old);
  bed.heal();
  ASSERT_TRUE(comes_to_serve(2));
  EXPECT_EQ(inherited_without(0), Texts{"first"});
}

class ASplit : public TwoStories {
 protected:
  void split() {
    ASSERT_TRUE(elsewhere.read());
    cut_off(0);
    cut(ada, 0);
    cut(elsewhere, 1);
    cut(elsewhere, 2);
  }
  bool goes_on_alone() {
    order_to_go_on_alone(0);
    bed.restart(0);
    bed.run_for(10s);
    elsewhere.client.set_keeper({});  // a moderator chooses to reopen at the new key
    return elsewhere.reopen({Change::promote(elsewhere.id())});
  }

  Member& elsewhere = bed.add(1);
};

INSTANTIATE_TEST_SUITE_P(Both, ASplit, ::testing::Bool());

TEST_P(ASplit, ARestoredServerCannotTellItFromDeadPartners) {
  if (GetParam()) {
    split();
  } else {
    ASSERT_TRUE(elsewhere.read());
    ada.is_up = false;
    for (const size_t server : {1, 2}) bed.server(server).stop();
  }
  EXPECT_TRUE(goes_on_alone());
}

TEST_P(ASplit, ThePartnersCannotTellARestoredServerFromADeadOne) {
  if (GetParam()) {
    split();
    ASSERT_TRUE(goes_on_alone());
  } else {
    bed.server(0).stop();
  }
  EXPECT_TRUE(ada.say("two of three"));
}

}  // namespace
}  // namespace lanternhall::keeper::testing
