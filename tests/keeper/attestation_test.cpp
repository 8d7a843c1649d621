#include <utility>

#include "core/keeper/server/checksum.h"
#include "core/keeper/server/journal.h"
#include "core/keeper/server/pledge.h"
#include "keeper/three_servers.h"

// When a server that has started may answer without one of the others.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

class Attestation : public ThreeServers {
 protected:
  // The first two servers store a line that the third never hears of.
  void store_without_the_third() {
    cut_off(2);
    cut(ada, 2);
    ASSERT_TRUE(ada.say("on two disks"));
    ada.is_up = false;
  }
  void expect_the_old_disk_to_wait() {
    bed.server(0).stop();
    bed.restart(1, backup);
    bed.heal();
    EXPECT_FALSE(comes_to_serve(1));
    bed.restart(0);
    ASSERT_TRUE(comes_to_serve(1));
    EXPECT_THAT(inherited_without(0), ElementsAre("first", "on two disks"));
  }
};

TEST_F(Attestation, IsNotForAServerThatWasAway) {
  store_without_the_third();
  bed.run_for(5s);
  expect_the_old_disk_to_wait();
}

TEST_F(Attestation, IsNotForAServerThatWasAwayForLong) {
  store_without_the_third();
  await_pledges();
  expect_the_old_disk_to_wait();
}

TEST_F(Attestation, AnOldDiskGainsNothingByCrashingAgain) {
  store_without_the_third();
  bed.server(0).stop();
  bed.restart(1, backup);
  bed.heal();
  bed.run_for(5s);
  bed.restart(1);
  EXPECT_FALSE(comes_to_serve(1));
}

// That machine still attests to the disk that was left in it.
TEST_F(Attestation, AServerDoesNotResumeOnAMachineThatItHadLeft) {
  const uint64_t first_machine = bed.server(1).config().custody;
  reboot(1);
  ASSERT_TRUE(comes_to_serve(1));
  store_without_the_third();
  bed.server(0).stop();
  bed.server(1).stop();
  bed.server(1).roll_back_to(backup);
  bed.server(1).config().custody = first_machine;
  bed.restart(1);
  bed.heal();
  EXPECT_FALSE(comes_to_serve(1));
}

TEST_F(Attestation, APledgeOutlastsItsGiversCrash) {
  cut_off(2);
  await_pledges();
  bed.server(0).stop();
  bed.restart(1);
  bed.heal();
  EXPECT_FALSE(ada.say("one"));
}

TEST_F(Attestation, IsNotForAServerThatMissedOnlyAMoment) {
  store_without_the_third();
  expect_the_old_disk_to_wait();
}

TEST_F(Attestation, IsNotForAServerThatOnceHeldAPledge) {
  cut_off(0);
  await_pledges();
  bed.heal();
  bed.run_for(3s);
  backup = bed.now;
  store_without_the_third();
  expect_the_old_disk_to_wait();
}

TEST_F(Attestation, APledgeStandsUntilItsHolderIsBackOrReplaced) {
  cut_off(0);
  await_pledges();
  bed.server(2).stop();
  bed.heal();
  EXPECT_FALSE(ada.say("one"));
  EXPECT_FALSE(bed.serves(0) || bed.serves(1)) << "the operator is told";
  bed.restart(2, kLongAgo);
  EXPECT_TRUE(ada.say("two"));
}

TEST_F(Attestation, ComesAfterACrashBesideAServerThatHasBeenMissed) {
  bed.server(2).stop();
  bed.run_for(2500ms);
  for (const size_t server : {0, 1, 1, 0}) {
    ASSERT_TRUE(ada.say("one"));
    bed.restart(server);
    const Time began = bed.now;
    EXPECT_TRUE(ada.say("two"));
    EXPECT_LE(bed.now - began, 3500ms);
  }
  bed.restart(0);
  bed.restart(1);
  EXPECT_TRUE(ada.say("after both"));
}

TEST_F(Attestation, ComesAfterAPowerCutBesideAServerThatIsLongGone) {
  bed.server(2).stop();
  await_pledges();
  for (const size_t server : {0, 1, 1, 0}) {
    bed.restart(1 - server);
    ASSERT_TRUE(ada.say("one"));
    bed.run_for(1s);
    reboot(server);
    const Time began = bed.now;
    EXPECT_TRUE(ada.say("two"));
    EXPECT_LE(bed.now - began, 3500ms);
  }
}

TEST_F(Attestation, ComesFromAPledgeOnlyWhileItsHolderKnowsThatItIsRecent) {
  bed.server(2).stop();
  await_pledges();
  bed.run_for(15min);
  bed.server(1).lose_power();
  bed.run_for(8min);
  bed.restart(0);
  bed.restart(1);
  EXPECT_TRUE(comes_to_serve(1));

  for (const bool both_reboot : {false, true}) {
    await_pledges();
    bed.server(1).lose_power();
    both_reboot ? reboot(0) : bed.run_for(Pledge::kLease);
    bed.restart(1);
    EXPECT_FALSE(comes_to_serve(1));
    bed.restart(2, kLongAgo);
    EXPECT_TRUE(comes_to_serve(0) && comes_to_serve(1) && comes_to_serve(2));
    bed.server(2).stop();
  }
}

TEST_F(Attestation, ComesAfterAStopBesideAServerThatHasJustDied) {
  bed.server(2).stop();
  ASSERT_TRUE(ada.say("one"));
  stop_in_good_order(0);
  bed.restart(0);
  const Time began = bed.now;
  EXPECT_TRUE(ada.say("two"));
  EXPECT_LE(bed.now - began, 3500ms);
}

TEST_F(Attestation, LeavesNoPledgeBehindOnceAServerServesAgain) {
  for (const size_t lost : {1, 2}) {
    stop_in_good_order(0);
    bed.run_for(5s);
    bed.restart(0);
    ASSERT_TRUE(comes_to_serve(0));
    bed.server(lost).stop();
    EXPECT_TRUE(ada.say("more"));
    bed.restart(lost);
    ASSERT_TRUE(comes_to_serve(lost));
  }
}

TEST_F(Attestation, TakesNoRestartedServerForASilentOne) {
  bed.run_for(1min);
  bed.restart(1);
  bed.restart(2);
  bed.run_for(10s);
  bed.server(2).stop();
  EXPECT_TRUE(ada.say("one"));
}

TEST_F(Attestation, PassesOnWhatTheServerBeyondABadLinkHas) {
  store_without_the_third();
  bed.restart(1, backup);
  bed.heal();
  cut_off(0);
  EXPECT_FALSE(comes_to_serve(1));
  bed.heal();
  cut_between(0, 1);
  ASSERT_TRUE(comes_to_serve(1));
  EXPECT_THAT(inherited_without(0), ElementsAre("first", "on two disks"));
}

TEST_F(Attestation, PassesOnAVoteThatTheOldDiskHasLost) {
  ada.is_up = false;
  Member& bo = bed.add(2);
  cut(bo, 2);
  cut_between(1, 2);
  ASSERT_TRUE(bo.win());
  bo.is_up = false;
  bed.restart(1, backup);
  bed.heal();
  cut_between(0, 1);
  ASSERT_TRUE(comes_to_serve(1));
  Member& cy = bed.add(3);
  cy.client.stand({Purpose::kElect, bo.reign});
  ASSERT_TRUE(bed.run_until([&] { return cy.client.office() != Office::kStanding; }));
  EXPECT_EQ(cy.client.office(), Office::kRefused);
}

TEST_F(Attestation, TheOperatorsWordOutlastsARestart) {
  bed.server(1).stop();
  bed.server(2).stop();
  bed.server(0).config().restore = true;
  bed.restart(0);
  ASSERT_TRUE(comes_to_serve(0));
  backup = bed.now;
  bed.restart(0);
  bed.restart(1, kLongAgo);
  ASSERT_TRUE(comes_to_serve(1) && comes_to_serve(0));
  ASSERT_TRUE(bed.run_until([&] { return ada.client.office() == Office::kDeposed; }));
  ASSERT_TRUE(ada.reopen({Change::promote(ada.id())}));

  bed.restart(2);
  ASSERT_TRUE(comes_to_serve(2));
  bed.server(1).stop();
  bed.restart(0, backup);
  reboot(2);
  EXPECT_FALSE(comes_to_serve(0) || bed.serves(2)) << "an old disk does not bring the word back";
}

TEST_F(Attestation, AReplacementThatOnceRanAloneCostsNoCallItsSeat) {
  ServerConfig& config = bed.server(0).config();
  const std::vector<Address> all = std::exchange(config.servers, {});
  bed.restart(0, kLongAgo);
  ASSERT_TRUE(comes_to_serve(0));
  config.servers = all;
  bed.restart(0);
  bed.run_for(5s);
  EXPECT_GT(bed.server(0).server()->condition(), Condition::kMisplaced);
  EXPECT_TRUE(ada.say("one"));
  EXPECT_EQ(bed.counters(1).times_forgotten, 0);
  bed.restart(0, kLongAgo);
  EXPECT_TRUE(comes_to_serve(0));
}

TEST_F(Attestation, TwoThatReturnStopForOneThatWentOnAlone) {
  cut_off(0);
  ServerConfig& config = bed.server(0).config();
  const std::vector<Address> all = config.servers;
  order_to_go_on_alone(0);
  bed.restart(0);
  bed.run_for(10s);
  bed.heal();
  bed.run_for(3s);
  ASSERT_TRUE(ada.say("one")) << "it has confirmed nothing, so the two go on";
  EXPECT_EQ(bed.server(0).server()->condition(), Condition::kOutnumbered);

  cut_off(0);
  bed.run_for(1s);
  bed.restart(0);
  cut(ada, 1);
  cut(ada, 2);
  bed.run_for(10s);
  ada.client.set_keeper({});
  ASSERT_TRUE(ada.reopen({Change::promote(ada.id())}));
  bed.heal();
  bed.run_for(1s);
  EXPECT_FALSE(bed.serves(1) || bed.serves(2));
  cut_off(0);
  bed.restart(1);
  bed.restart(2);
  EXPECT_FALSE(comes_to_serve(1));

  bed.heal();
  for (const size_t server : {1, 2}) {
    bed.server(server).config().secret = config.secret;
    bed.restart(server, kLongAgo);
  }
  bed.run_for(3s);
  config.servers = all;
  bed.restart(0);
  EXPECT_TRUE(comes_to_serve(1) && comes_to_serve(2));
}

class Copies : public Attestation {
 protected:
  void lose_all_after_a_line() {
    ASSERT_TRUE(ada.say("after the backup"));
    ada.is_up = false;
    for (const size_t server : {0, 1, 2}) bed.server(server).stop();
  }
  bool any_serves() {
    return bed.run_until([&] { return bed.serves(0) || bed.serves(1) || bed.serves(2); });
  }
};

TEST_F(Copies, OneBesideEmptyDisksWaitsForTheOperator) {
  lose_all_after_a_line();
  cut_between(0, 1);
  start_on_copy(0, backup);
  for (const size_t server : {1, 2}) bed.restart(server, kLongAgo);
  EXPECT_FALSE(any_serves());
  bed.heal();
  EXPECT_FALSE(any_serves());
  bed.restart(0);
  EXPECT_FALSE(any_serves()) << "a folder that was moved whole is still only one of three";
  bed.server(0).config().restore = true;
  bed.restart(0);
  EXPECT_TRUE(comes_to_serve(0) && comes_to_serve(1) && comes_to_serve(2));
}

TEST_F(Copies, DoNotAttestToEachOther) {
  bed.server(2).stop();
  await_pledges();
  backup = bed.now;
  lose_all_after_a_line();
  for (const size_t server : {0, 1, 2}) {
    start_on_copy(server, backup);
    EXPECT_FALSE(any_serves());
  }
  bed.server(0).config().restore = true;
  bed.restart(0);
  EXPECT_TRUE(comes_to_serve(0) && comes_to_serve(1) && comes_to_serve(2));
}

// The copy remembers rows of its partners that they have lost, and made up for, since it was taken.
class StaleCopy : public Copies {
 protected:
  void replace_both_other_disks_in_turn(Time disk_of) {
    ASSERT_TRUE(ada.say("before the backup"));
    bed.run_for(2s);
    backup = bed.now;
    for (const size_t server : {1, 2}) {
      bed.restart(server, disk_of);
      ASSERT_TRUE(comes_to_serve(server));
      bed.run_for(2s);
    }
    ASSERT_TRUE(ada.say("after the backup"));
  }
  void expect_all_to_serve_after_restarting_together() {
    for (const size_t server : {1, 2}) reboot(server);
    start_on_copy(0, backup);
    bed.run_for(3s);
    EXPECT_TRUE(bed.serves(0) && bed.serves(1) && bed.serves(2));
    EXPECT_THAT(inherited_without(1), ::testing::Contains("after the backup"));
  }
};

TEST_F(StaleCopy, DoesNotDiscreditPartnersThatWereRefilled) {
  replace_both_other_disks_in_turn(kLongAgo);
  expect_all_to_serve_after_restarting_together();
}

TEST_F(StaleCopy, DoesNotDiscreditPartnersThatCaughtUpFromOldDisks) {
  replace_both_other_disks_in_turn(backup);
  expect_all_to_serve_after_restarting_together();
}

TEST_F(StaleCopy, DoesNotDiscreditPartnersWhoseLostRunsHadAWrongDate) {
  for (const size_t server : {1, 2}) {
    bed.server(server).shift_date(bed.now, 24h);
    bed.restart(server);
    ASSERT_TRUE(comes_to_serve(server));
    bed.server(server).shift_date(bed.now, -24h);
  }
  replace_both_other_disks_in_turn(kLongAgo);
  expect_all_to_serve_after_restarting_together();
}

TEST_F(StaleCopy, DoesNotDiscreditPartnersThatWereRefilledUnderTheFirstRelease) {
  replace_both_other_disks_in_turn(kLongAgo);
  for (const size_t server : {1, 2}) {
    reboot(server);
    ASSERT_TRUE(comes_to_serve(server));
  }
  for (const size_t server : {1, 2}) {
    bed.server(server).stop();
    Batch disk = bed.server(server).disk();
    Meta meta = decode<Meta>(content_of(bed.suite, disk.meta, {}).value()).value();
    meta.lost_through = 0;
    disk.meta = encode(meta);
    const Checksum checksum = checksum_of(bed.suite, disk.meta, {});
    disk.meta.resize(disk.meta.size() + sizeof checksum);
    Writer(std::span(disk.meta).last(sizeof checksum)).fixed(checksum);
    bed.server(server).replace_disk(disk);
  }
  expect_all_to_serve_after_restarting_together();
}

TEST_F(StaleCopy, StillShowsThatItsPartnersAreOlderThanItself) {
  replace_both_other_disks_in_turn(kLongAgo);
  bed.run_for(2s);
  const Time refilled = bed.now;
  ASSERT_TRUE(ada.say("later"));
  bed.run_for(2s);
  backup = bed.now;
  lose_all_after_a_line();
  cut_between(1, 2);
  start_on_copy(0, backup);
  for (const size_t server : {1, 2}) bed.restart(server, refilled);
  bed.run_for(1s);
  bed.heal();
  EXPECT_FALSE(any_serves());
}

// An operator who restores any one disk at a time, and waits for all three to serve in between.
TEST_F(Copies, OneBadDiskAtATimeNeverStopsServersThatRestartTogether) {
  std::array<std::vector<Time>, kMaxServers> backups;
  Random& random = bed.random;
  for (int round = 0; round < 150; ++round) {
    ASSERT_TRUE(ada.say(std::to_string(round)));
    bed.run_for(random.between(1s, 2s));
    std::vector<size_t> struck{random.below(3)};
    for (const size_t other : {(struck[0] + 1) % 3, (struck[0] + 2) % 3})
      if (random.chance(0.6)) struck.insert(struck.begin() + random.below(struck.size()), other);
    const size_t bad = struck[random.below(struck.size())];
    bed.loss = random.chance(0.3) ? 0.1 : 0;
    for (const size_t server : struck) {
      backups[server].push_back(bed.now);
      if (random.chance(0.3)) bed.server(server).server()->retire(bed.now);
      bed.run_for(random.between({}, 500ms));
      random.chance(0.3) ? bed.server(server).lose_power() : bed.server(server).stop();
    }
    for (const size_t server : struck) {
      if (server == bad && random.chance(0.7)) {
        start_on_copy(server, backups[server][random.below(backups[server].size())]);
      } else {
        bed.restart(server, server == bad ? kLongAgo : kNever);
      }
      bed.run_for(random.between({}, 1s));
    }
    ASSERT_TRUE(comes_to_serve(0) && comes_to_serve(1) && comes_to_serve(2)) << "round " << round;
  }
  const Texts acknowledged = ada.texts();
  bed.loss = 0;
  ada.is_up = false;
  Member& heir = bed.add(9);
  ASSERT_TRUE(heir.host());
  EXPECT_EQ(heir.texts(), acknowledged);
}

TEST_F(Copies, NeedNoWordIfTheServersMoveInTurn) {
  for (const size_t server : {0, 1, 2}) {
    start_on_copy(server, bed.now);
    ASSERT_TRUE(comes_to_serve(server));
  }
  bed.server(2).stop();
  for (const size_t server : {0, 1}) {
    stop_in_good_order(server);
    start_on_copy(server, bed.now);
    EXPECT_TRUE(ada.say("moved"));
  }
}

void crash_two_and_restart_one(size_t returns, Duration between) {
  Bed bed(3);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  bed.server(0).stop();
  bed.run_for(between);
  bed.server(1).stop();
  bed.restart(returns);
  EXPECT_TRUE(ada.say("on two sound servers")) << "it waits";
}

TEST(TwoFailures, AServerThatCrashesJustAfterAnotherDiedAnswersAgain) {
  crash_two_and_restart_one(1, 50ms);
}

TEST(TwoFailures, AServerThatReturnsAfterAnotherDiedMakesAQuorum) {
  crash_two_and_restart_one(0, 5s);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
