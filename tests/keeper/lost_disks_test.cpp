#include <gtest/gtest-spi.h>

#include <utility>

#include "keeper/three_servers.h"

// More than one server is empty, on a copy or still copying. They serve a call as it was only if
// they can prove that they hold all that was confirmed.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::Contains;

class LostDisks : public ThreeServers {
 protected:
  bool all_serve() { return bed.serves(0) && bed.serves(1) && bed.serves(2); }
  bool all_come_to_serve() {
    return bed.run_until([&] { return all_serve(); });
  }
  void replace(size_t server) {
    bed.server(server).lose_power();
    bed.restart(server, kLongAgo);
  }
  void restore(size_t server) {
    bed.server(server).config().restore = true;
    bed.restart(server);
  }
  void store_without_the_first() {
    cut_off(0);
    cut(ada, 0);
    ASSERT_TRUE(ada.say("missed by the first"));
    ada.is_up = false;
  }
  void expect_that_no_guest_hosts() {
    ada.is_up = false;
    Member& guest = bed.add(9);
    EXPECT_FALSE(guest.host());
    guest.is_up = false;
  }
  void expect_a_reopening_to_be_needed() {
    ASSERT_TRUE(all_come_to_serve());
    expect_that_no_guest_hosts();
    Member& back = bed.add(1);
    ASSERT_TRUE(back.look());
    EXPECT_EQ(back.client.view().status, AccessStatus::kForgotten);
  }
  void expect_to_wait_until_restored(size_t server) {
    expect_that_no_guest_hosts();
    for (const size_t one : {0, 1, 2}) {
      EXPECT_FALSE(bed.serves(one));
      EXPECT_TRUE(bed.server(one).server()->lacks_proof());
    }
    restore(server);
    expect_a_reopening_to_be_needed();
  }
};

TEST_F(LostDisks, TwoReplacementsWaitBesideASurvivor) {
  store_without_the_first();
  bed.server(0).stop();
  bed.heal();
  for (const size_t server : {1, 2}) replace(server);
  bed.restart(0);
  expect_to_wait_until_restored(0);
}

TEST_F(LostDisks, TwoReplacementsWaitBesideASurvivorThatNeverStopped) {
  store_without_the_first();
  for (const size_t server : {1, 2}) replace(server);
  bed.heal();
  expect_to_wait_until_restored(0);
}

TEST_F(LostDisks, ABackupAndAReplacementWaitBesideASurvivor) {
  store_without_the_first();
  start_on_copy(1, backup);
  replace(2);
  bed.heal();
  expect_to_wait_until_restored(0);
}

TEST_F(LostDisks, ADiskThatTurnsUpEndsTheWaitAndIsCopiedFirst) {
  store_without_the_first();
  bed.server(1).stop();
  bed.set_named(1, false);
  const size_t stand_in = bed.add_machine_for(1);
  bed.restart(stand_in);
  replace(2);
  bed.heal();
  ASSERT_FALSE(comes_to_serve(2));

  bed.server(stand_in).stop();
  bed.set_named(1, true);
  reboot(1);
  ASSERT_TRUE(comes_to_serve(2));
  bed.server(1).stop();
  EXPECT_THAT(inherited_without(1), Contains("missed by the first"));
}

TEST_F(LostDisks, ABackupInARebuiltGroupMustBeReopenedAndOtherCallsGoOn) {
  ASSERT_TRUE(ada.say("after the backup"));
  ada.is_up = false;
  bed.server(0).stop();
  bed.set_named(0, false);
  const size_t rebuilt = bed.add_machine_for(0);
  bed.restart(rebuilt);
  for (const size_t server : {1, 2}) replace(server);
  ASSERT_TRUE(comes_to_serve(1) && comes_to_serve(2));
  Member& bo = bed.add(bed.config_of(2, 1));
  ASSERT_TRUE(bo.create());

  bed.server(rebuilt).stop();
  bed.set_named(0, true);
  start_on_copy(0, backup);
  expect_a_reopening_to_be_needed();
  EXPECT_TRUE(bo.say("undisturbed"));
}

TEST_F(LostDisks, ABackupWaitsInAGroupThatWasRebuiltWithAnEarlierDate) {
  ASSERT_TRUE(ada.say("after the backup"));
  ada.is_up = false;
  bed.server(0).stop();
  bed.set_named(0, false);
  const size_t rebuilt = bed.add_machine_for(0);
  bed.server(rebuilt).config().wall_clock -= 30min;
  bed.restart(rebuilt);
  for (const size_t server : {1, 2}) replace(server);
  ASSERT_TRUE(comes_to_serve(1) && comes_to_serve(2));

  bed.server(rebuilt).stop();
  bed.set_named(0, true);
  start_on_copy(0, backup);
  expect_that_no_guest_hosts();
  EXPECT_TRUE(bed.server(0).server()->lacks_proof());
  restore(0);
  expect_a_reopening_to_be_needed();
}

TEST_F(LostDisks, ADiskFromBeforeARestoreIsNoProofForWhatCameAfter) {
  bed.server(2).stop();
  replace(1);
  restore(0);
  ASSERT_TRUE(bed.run_until([&] { return ada.client.office() == Office::kDeposed; }));
  ASSERT_TRUE(ada.reopen({Change::promote(ada.id())}));
  replace(1);
  bed.restart(2);
  expect_to_wait_until_restored(0);
}

TEST_F(LostDisks, ARestoreVouchesForNothingOnceALaterOneIsKnown) {
  ada.is_up = false;
  cut_off(0);
  restore(0);
  bed.run_for(1s);
  restore(1);
  Member& back = bed.add(1);
  back.log = ada.log;
  cut(back, 0);
  bed.run_for(5s);
  ASSERT_TRUE(back.reopen({Change::promote(back.id())}) && back.say("in the later era"));
  back.is_up = false;

  replace(2);
  bed.run_for(1s);
  bed.server(1).stop();
  bed.heal();
  EXPECT_FALSE(comes_to_serve(2));
}

// All three disks are then as they would be if nothing had been written. The operator alone knows
// better, which is why a restore is obeyed even beside partners that seem sound.
TEST_F(LostDisks, KnownIssueTwoDisksThatAreRolledBackUnnoticedLoseNothing) {
  store_without_the_first();
  for (const size_t server : {1, 2}) {
    bed.server(server).lose_power();
    bed.restart(server, backup);
  }
  bed.heal();
  ASSERT_TRUE(all_come_to_serve());
  const Texts inherited = inherited_without(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(inherited, Contains("missed by the first")), "missed");
  restore(0);
  expect_a_reopening_to_be_needed();
}

// The restored server stops hearing its partners at some moment. If they go on without it, it must
// not vouch for their replacements.
TEST(RestoredServer, DoesNotVouchForWhatItsPartnersConfirmedWithoutIt) {
  int went_on = 0;
  for (Duration heard_for = 20ms; heard_for < 1s; heard_for += 20ms) {
    Bed bed(3);
    Member& ada = bed.add(1);
    ASSERT_TRUE(ada.create());
    ada.is_up = false;
    bed.server(0).config().restore = true;
    for (const size_t server : {0, 1, 2}) bed.restart(server, server == 0 ? kNever : kLongAgo);
    bed.run_for(heard_for);
    bed.tap = [](const Address& /*from*/, const Address& to, const Bytes& /*datagram*/) {
      return to != Bed::address_of(0);
    };
    Member& back = bed.add(1);
    back.log = ada.log;
    if (!back.reopen({Change::promote(back.id())})) continue;
    ++went_on;
    back.is_up = false;
    for (const size_t server : {1, 2}) bed.restart(server, kLongAgo);
    bed.tap = nullptr;
    EXPECT_FALSE(bed.run_until([&] { return bed.serves(1); })) << heard_for / 1ms << " ms";
  }
  EXPECT_GT(went_on, 0);
}

class Growth : public LostDisks {
 protected:
  void SetUp() override {
    ada.is_up = false;
    for (const size_t server : {1, 2}) bed.server(server).stop();
    all_ = std::exchange(bed.server(0).config().servers, {});
    replace(0);
    ClientConfig config = bed.config_of(1);
    config.servers.resize(1);
    Member& founder = bed.add(config);
    ASSERT_TRUE(founder.create());
    for (int line = 0; line < 200; ++line) founder.append(std::string(800, '.'));
    ASSERT_TRUE(founder.say("last"));
    founder.is_up = false;
    confirmed = founder.texts();
  }
  void grow() {
    bed.server(0).config().servers = all_;
    bed.restart(0);
    for (const size_t server : {1, 2}) replace(server);
  }
  // That server gets no more items than it has by then.
  void starve(const std::set<size_t>& servers) {
    bed.tap = [this, servers](const Address& /*from*/, const Address& to, const Bytes& datagram) {
      return datagram.size() < 800 || std::ranges::none_of(servers, [&](size_t one) {
               return to == Bed::address_of(one) && bed.counters(one).pages_copied > 20;
             });
    };
  }

  Texts confirmed;

 private:
  std::vector<Address> all_;
};

TEST_F(Growth, WaitsIfTheFirstServerIsLostBeforeItIsCopied) {
  grow();
  starve({1, 2});
  bed.run_for(5s);
  replace(0);
  bed.tap = nullptr;
  expect_to_wait_until_restored(1);
}

TEST_F(Growth, OutlastsTheLossOfAServerThatHadFinishedCopying) {
  grow();
  starve({2});
  bed.run_for(5s);
  replace(1);
  bed.tap = nullptr;
  ASSERT_TRUE(all_come_to_serve());
  EXPECT_EQ(inherited_without(0), confirmed);
}

TEST_F(Growth, LeavesTheGroupAbleToLoseAnyServerOnceAllServe) {
  grow();
  ASSERT_TRUE(all_come_to_serve());
  bed.server(0).stop();
  EXPECT_EQ(inherited_without(0), confirmed);
}

TEST_F(Growth, NeedsNoOperatorForAServerThatWasOnceRestored) {
  restore(0);
  ASSERT_TRUE(comes_to_serve(0));
  grow();
  EXPECT_TRUE(all_come_to_serve());
}

TEST_F(Growth, CanBeGivenUpUntilBothPartnersHaveBeenMet) {
  grow();
  bed.server(2).stop();
  bed.run_for(5s);
  const std::vector<Address> all = std::exchange(bed.server(0).config().servers, {});
  bed.restart(0);
  ASSERT_TRUE(comes_to_serve(0));
  ClientConfig config = bed.config_of(9);
  config.servers.resize(1);
  Member& heir = bed.add(config);
  ASSERT_TRUE(heir.host());
  EXPECT_EQ(heir.texts(), confirmed);

  grow();
  ASSERT_TRUE(all_come_to_serve());
  bed.server(0).config().servers.clear();
  bed.restart(0);
  EXPECT_EQ(bed.server(0).server()->condition(), Condition::kMisplaced);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
