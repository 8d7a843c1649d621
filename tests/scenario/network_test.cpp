#include "scenario/network/network.h"

#include <gmock/gmock.h>

#include <set>

#include "scenario/bench.h"

namespace lanternhall::scenario {
namespace {

TEST(LinkModel, DelayIsSerialisationPlusAccessPlusBackbone) {
  Bench bench("delay_ms = 5");
  EXPECT_NEAR(to_ms(bench.send(kSubject, kOnlooker).at(0)), 8 + 5 + 10, 0.01);
  EXPECT_NEAR(to_ms(bench.send(kOnlooker, kSubject).at(0)), 10 + 5 + 1, 0.01);
}

TEST(LinkModel, JitterIsAUniformExtra) {
  const auto tally = Bench("jitter_ms = 12").stream(kSubject, kOnlooker, 20ms, 5000);
  EXPECT_NEAR(to_ms(tally.fastest), 18, 0.1);
  EXPECT_NEAR(to_ms(tally.slowest), 30, 0.1);
}

TEST(LinkModel, RatesCountHeadersAndTheQueueDropsTheRest) {
  const auto up = Bench("queue_ms = 50").stream(kSubject, kOnlooker, 4ms, 20'000);
  EXPECT_NEAR(up.loss, 0.5, 0.002);
  EXPECT_NEAR(to_ms(up.slowest - up.fastest), 50, 4);
  EXPECT_NEAR(Bench().stream(kOnlooker, kSubject, 250us, 80'000).loss, 0.75, 0.002);
  EXPECT_EQ(Bench().stream(kSubject, kOnlooker, 8ms, 20'000).loss, 0);
}

TEST(LinkModel, LossHasItsShareAndBurstLengthEachWay) {
  for (const auto& [from, to] : {std::pair{kSubject, kOnlooker}, {kOnlooker, kSubject}}) {
    const auto independent = Bench("loss = 0.2").stream(from, to, 10ms, 100'000);
    EXPECT_NEAR(independent.loss, 0.2, 0.01);
    EXPECT_NEAR(independent.mean_burst, 1 / 0.8, 0.03);
    const auto bursty = Bench("loss = 0.2\nburst = 5").stream(from, to, 10ms, 100'000);
    EXPECT_NEAR(bursty.loss, 0.2, 0.015);
    EXPECT_NEAR(bursty.mean_burst, 5, 0.3);
    EXPECT_EQ(Bench("loss = 1").stream(from, to, 10ms, 100).loss, 1);
  }
}

TEST(LinkModel, ATimedBurstIsNotUsedUpByPadding) {
  for (const Duration interval : {2ms, 10ms}) {
    const auto tally =
        Bench("loss = 0.1\nburst_ms = 200").stream(kOnlooker, kSubject, interval, 2000s / interval);
    EXPECT_NEAR(tally.loss, 0.1, 0.015);
    EXPECT_NEAR(tally.mean_burst * to_ms(interval), 200, 25);
  }
}

TEST(LinkModel, AStallDropsOrHolds) {
  const std::string stalls = "stalls_per_min = 6\nstall_ms = 300\n";
  EXPECT_NEAR(Bench(stalls).stream(kOnlooker, kSubject, 20ms, 200'000).loss, 0.03, 0.005);
  const auto held = Bench(stalls + "stall_holds = true").stream(kOnlooker, kSubject, 20ms, 200'000);
  EXPECT_EQ(held.loss, 0);
  EXPECT_GE(held.slowest - held.fastest, 295ms);
}

TEST(Addresses, NeighboursInARegionShareNoPrefix) {
  Bench bench;
  std::set<int> prefixes;
  for (NodeId node = 3; node < 131; ++node) {
    bench.network.add_member({.link = 1}, bench.now);
    const Address address = bench.network.socket_address(node);
    prefixes.insert(address.ip[12] << 8 | address.ip[13]);
    EXPECT_EQ(bench.network.depart(kOnlooker, address, kPayload, bench.now).route.receiver, node);
  }
  EXPECT_EQ(prefixes.size(), 128U);
}

TEST(Nat, AConeAdmitsOnlyThoseItHasSentTo) {
  Bench bench("nat = 'cone'");
  EXPECT_FALSE(bench.passes(kOnlooker, kSubject)) << "its own address is private";
  bench.send(kSubject, kOnlooker);
  const Address mapped = bench.source;
  EXPECT_TRUE(bench.passes(kOnlooker, mapped));
  EXPECT_FALSE(bench.passes(kBystander, mapped));

  bench.send(kSubject, kBystander);
  EXPECT_EQ(bench.source, mapped);
  EXPECT_TRUE(bench.passes(kBystander, mapped));
  bench.now += kMappingLifetime;
  EXPECT_FALSE(bench.passes(kOnlooker, mapped));
}

TEST(Nat, ASymmetricOneHasAPortForEachDestination) {
  Bench bench("nat = 'symmetric'");
  bench.send(kSubject, kOnlooker);
  const Address for_witness = bench.source;
  bench.send(kSubject, kBystander);
  EXPECT_NE(bench.source, for_witness);
  EXPECT_TRUE(bench.passes(kOnlooker, for_witness));
  EXPECT_FALSE(bench.passes(kBystander, for_witness));
}

TEST(Trouble, AnImpairmentCountsOnceForBothEndsButOverlappingOnesAdd) {
  Bench bench;
  const Impairment lossy{.loss = {0.2}, .delay_ms = 30};
  bench.network.impair(kOnlooker, 1, lossy, bench.now);
  bench.network.impair(kBystander, 1, lossy, bench.now);
  const auto once = bench.stream(kOnlooker, kBystander, 1ms, 50'000);
  EXPECT_NEAR(once.loss, 0.2, 0.01);
  EXPECT_NEAR(to_ms(once.slowest), 40, 0.01);
  EXPECT_NEAR(bench.stream(kSubject, kOnlooker, 10ms, 50'000).loss, 0.2, 0.01);

  bench.network.impair(kBystander, 2, lossy, bench.now);
  EXPECT_NEAR(bench.stream(kOnlooker, kBystander, 1ms, 50'000).loss, 0.36, 0.01);
}

TEST(Trouble, AnImpairmentDuplicatesAndNarrowsUntilItEnds) {
  Bench bench;
  bench.network.impair(kSubject, 1, {.duplicate = 1, .up_kbps = 250}, bench.now);
  EXPECT_EQ(bench.send(kOnlooker, kSubject).size(), 2U);
  EXPECT_NEAR(bench.stream(kSubject, kOnlooker, 8ms, 10'000).loss, 0.75, 0.005);
  bench.network.end_trouble(kSubject, 1, bench.now);
  bench.now += 1s;
  EXPECT_EQ(bench.stream(kSubject, kOnlooker, 8ms, 1000).loss, 0);
}

TEST(Trouble, APartitionHoldsItsMembersTogetherAndTheRendezvousOut) {
  for (const bool one_way : {false, true}) {
    Bench bench;
    bench.network.partition(kSubject, 1, one_way);
    bench.network.partition(kOnlooker, 1, one_way);
    EXPECT_TRUE(bench.passes(kSubject, kOnlooker));
    EXPECT_FALSE(bench.passes(kOnlooker, kBystander));
    EXPECT_FALSE(bench.passes(kOnlooker, Network::rendezvous_addresses().front()));
    EXPECT_EQ(bench.passes(kBystander, kOnlooker), one_way);
  }
}

TEST(Trouble, ARoamerIsSilentAndThenHasANewAddress) {
  Bench bench;
  const Address old_address = bench.network.socket_address(kSubject);
  bench.network.begin_roaming(kSubject, 1, bench.now);
  EXPECT_FALSE(bench.passes(kSubject, kOnlooker));
  bench.network.end_trouble(kSubject, 1, bench.now);

  EXPECT_FALSE(bench.passes(kOnlooker, old_address));
  EXPECT_TRUE(bench.passes(kSubject, kOnlooker));
  EXPECT_TRUE(bench.passes(kOnlooker, Address(bench.source)));
}

}  // namespace
}  // namespace lanternhall::scenario
