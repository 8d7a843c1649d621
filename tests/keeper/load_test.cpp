#include <gmock/gmock.h>

#include "core/keeper/server/commons.h"
#include "core/keeper/wire/channel.h"
#include "keeper/bed.h"

// What lets a server carry many calls: its shards, and whom it puts off.
namespace lanternhall::keeper::testing {
namespace {

// Each bed plays one shard of the same servers.
struct Shard {
  Shard(size_t servers, uint8_t number) : bed(servers) {
    ClientConfig config = bed.config_of(1);
    config.record[0] = number;
    host = &bed.add(config);
    for (size_t server = 0; server < servers; ++server) {
      bed.server(server).config().shard = number;
      bed.restart(server);
    }
    EXPECT_TRUE(host->create());
    bed.run_for(2s);
  }

  void restart(const std::shared_ptr<Commons>& commons, bool loses_a_write) {
    const Time backup = bed.now;
    EXPECT_TRUE(host->say("one"));
    bed.run_for(2s);
    bed.server().config().commons = commons;
    bed.restart(0, loses_a_write ? backup : kNever);
  }

  Bed bed;
  Member* host = nullptr;
};

TEST(Shards, OfALoneServerAllLearnThatOneHasForgotten) {
  const auto commons = std::make_shared<Commons>();
  Shard exposed(1, 1);
  Shard other(1, 2);
  other.restart(commons, false);
  ASSERT_TRUE(other.host->say("two"));
  exposed.restart(commons, true);
  exposed.bed.run_for(3s);
  other.bed.run_for(3s);
  EXPECT_EQ(other.host->client.office(), Office::kDeposed);
}

TEST(Shards, AreNotAttestedToOnceOneHasFoundTheDiskOld) {
  const auto commons = std::make_shared<Commons>();
  Shard exposed(3, 1);
  Shard other(3, 2);
  for (Shard* shard : {&exposed, &other}) {
    shard->restart(commons, shard == &exposed);
    shard->bed.server(2).stop();
    shard->bed.run_for(10s);
    EXPECT_FALSE(shard->bed.serves(0));
  }
  other.bed.restart(2);
  EXPECT_TRUE(other.bed.run_until([&] { return other.bed.serves(0); }));
}

TEST(AServerThatIsBehind, StoresWritesAndElectsDeputiesButPutsNewcomersOff) {
  Bed bed(1);
  Member& ada = bed.add(1);
  Member& bo = bed.add(2);
  ASSERT_TRUE(ada.create() && ada.say("joins", {Change::admit(bo.id())}) && bo.look() && bo.read());
  bed.server().set_pace(Pace::kBehind);
  EXPECT_TRUE(ada.say("one"));
  ada.is_up = false;
  bo.commit = bo.last();
  EXPECT_TRUE(bo.host() && bo.say("two"));
  Member& late = bed.add(3);
  EXPECT_FALSE(late.look());
  bed.server().set_pace(Pace::kKeepingUp);
  EXPECT_TRUE(late.look());
  EXPECT_EQ(bed.counters().shed_writes, 0);
}

TEST(AReturningServer, IsCalledSeldomByAHostWithAQuorumAndAtOnceByOneWithout) {
  Bed bed(3);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  bed.set_cut(ada.address, Bed::address_of(0));
  bed.run_for(15s);
  std::vector<bool> can_wait;
  bed.tap = [&](const Address& /*from*/, const Address& /*to*/, ByteView datagram) {
    if (header_of(datagram).value_or(Header{}).type == Type::kHello)
      can_wait.push_back(
          decode<Hello>(datagram.subspan(Header::kBytes)).value_or(Hello{}).can_wait);
    return true;
  };
  bed.run_for(1min);
  EXPECT_THAT(can_wait, ::testing::Each(true));
  EXPECT_LE(can_wait.size(), 30);
  bed.heal();
  bed.server(1).stop();
  const Time began = bed.now;
  EXPECT_TRUE(ada.say("one"));
  EXPECT_LT(bed.now - began, 2s);
}

// A call of an earlier release that is brought there judges by it whether its meeting is over.
TEST(AServerWithoutTheRecord, TellsItsUptime) {
  Bed bed(1);
  bed.run_for(45s);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.look());
  EXPECT_GE(ada.client.view().uptime, 45s);
}

TEST(AnIdleHost, RepeatsOnlyTheHeartbeatsThatWereLost) {
  Bed bed(1);
  ASSERT_TRUE(bed.add(1).create());
  bed.loss = 0.05;
  bed.jitter = 30ms;
  const uint64_t before = bed.counters().datagrams;
  bed.run_for(600s);
  EXPECT_LT(bed.counters().datagrams - before, 1000);
}

TEST(AnIdleHost, StaysConfirmedWhicheverServerDies) {
  for (size_t dead = 0; dead < kMaxServers; ++dead) {
    Bed bed(3);
    Member& ada = bed.add(1);
    ASSERT_TRUE(ada.create());
    bed.run_for(5500ms);
    bed.server(dead).stop();
    EXPECT_FALSE(bed.run_until([&] { return bed.now - ada.client.confirmed_at() > 2150ms; }));
  }
}

TEST(AnIdleHost, AsksEachOfThreeServersOnlyEveryFewSeconds) {
  Bed bed(3);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  bed.run_for(5s);
  std::map<Address, int> asked;
  bed.tap = [&](const Address& from, const Address& to, ByteView /*datagram*/) {
    asked[to] += from == ada.address;
    return true;
  };
  EXPECT_FALSE(bed.run_until([&] { return bed.now - ada.client.confirmed_at() > 1860ms; }, 200s));
  for (size_t server = 0; server < kMaxServers; ++server)
    EXPECT_NEAR(asked[Bed::address_of(server)], 43, 2);
}

// The one server that it still reaches may or may not hear of the election from the others.
TEST(AnIdleHost, IsNeverConfirmedAsOfATimeWhenAnotherHadBeenElected) {
  for (int trial = 0; trial < 60; ++trial) {
    Bed bed(3);
    Member& ada = bed.add(1);
    Member& bo = bed.add(2);
    ASSERT_TRUE(ada.create() && bo.look());
    bed.run_for(5s + trial * 77ms);
    bed.set_cut(bo.address, Bed::address_of(0));
    for (const size_t server : {1, 2}) {
      bed.set_cut(ada.address, Bed::address_of(server));
      bed.set_cut(Bed::address_of(0), Bed::address_of(server), trial % 2 == 0);
    }
    ASSERT_TRUE(bo.win());
    const Time elected_at = bed.now;
    EXPECT_FALSE(bed.run_until([&] { return ada.client.confirmed_at() >= elected_at; })) << trial;
  }
}

TEST(AnIdleHost, ThatReachesOneServerOfThreeIsSoonNoLongerConfirmed) {
  for (size_t trial = 0; trial < 30; ++trial) {
    Bed bed(3);
    Member& ada = bed.add(1);
    ASSERT_TRUE(ada.create());
    bed.run_for(5s + trial * 170ms);
    for (const size_t server : {1, 2}) bed.set_cut(ada.address, Bed::address_of(server));
    const Time cut_at = bed.now;
    bed.run_for(20s);
    EXPECT_LT(ada.client.confirmed_at(), cut_at + 1550ms) << trial;
  }
}

TEST(AnIdleHost, NeverLooksSilentForLongerThanOneTurn) {
  Bed bed(3);
  ASSERT_TRUE(bed.add(1).create());
  bed.run_for(5s);
  for (uint8_t person = 2; person < 40; ++person) {
    bed.run_for(330ms);
    Member& newcomer = bed.add(person);
    newcomer.client.refresh();
    const View& view = newcomer.client.view();
    EXPECT_FALSE(bed.run_until(
        [&] { return view.status == AccessStatus::kAdmitted && view.host_silence > 1850ms; },
        500ms));
    EXPECT_EQ(view.status, AccessStatus::kAdmitted);
  }
}

}  // namespace
}  // namespace lanternhall::keeper::testing
