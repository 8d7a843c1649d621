#include <gmock/gmock.h>

#include <set>

#include "scenario/bench.h"
#include "scenario/scratch.h"

namespace lanternhall::scenario {
namespace {

// Ten chances in each 100 ms, and then 100 ms of nothing but the last: 660 kbit/s.
constexpr std::string_view kTrace = "10\n20\n30\n40\n50\n60\n70\n80\n90\n100\n200\n";

std::string traced(const Scratch& scratch, std::string_view more) {
  return fmt::format("trace_up = '{0}'\ntrace_down = '{0}'\n{1}",
                     scratch.write("lte", kTrace).string(), more);
}

double share_of_bulk(Bench& bench, Direction direction, Duration interval_of_others = 0s) {
  bench.network.begin_bulk(kSubject, 1, direction, bench.now);
  if (interval_of_others > 0s) {
    bench.stream(kOnlooker, kSubject, interval_of_others,
                 static_cast<int>(200s / interval_of_others));
  } else {
    bench.now += 200s;
  }
  const BulkUse use = bench.network.bulk_use(kSubject, 1, bench.now);
  return use.bytes / use.capacity_bytes;
}

TEST(TokenBucket, PassesABurstAtOnceAndThenHoldsTheRate) {
  Bench bench("burst_kb = 64");
  const auto burst = bench.stream(kSubject, kOnlooker, 0us, 64);
  EXPECT_NEAR(to_ms(burst.slowest), 10 + 64 * 0.008, 0.01);
  EXPECT_NEAR(to_ms(bench.send(kSubject, kOnlooker).at(0)), 10 + 8, 0.01);
  EXPECT_NEAR(bench.stream(kSubject, kOnlooker, 4ms, 20'000).loss, 0.5, 0.002);

  bench.now += 1h;
  EXPECT_NEAR(bench.stream(kSubject, kOnlooker, 0us, 200).loss * 200, 200 - 64 - 13, 1)
      << "the bucket and the queue";
}

TEST(TokenBucket, ThatWasEmptiedUnderACapRefillsAtTheFullRateOnceThatEnds) {
  Bench bench("burst_kb = 64");
  bench.network.impair(kSubject, 1, {.up_kbps = 100}, bench.now);
  bench.stream(kSubject, kOnlooker, 0us, 64);
  bench.network.end_trouble(kSubject, 1, bench.now);
  EXPECT_EQ(bench.stream(kSubject, kOnlooker, 10ms, 100).loss, 0);
}

TEST(Mtu, ALargerPacketIsDroppedEitherWay) {
  Bench bench("mtu = 1280");
  for (const size_t payload : {1252, 1253, 1600}) {
    bench.payload = payload;
    EXPECT_EQ(bench.passes(kSubject, kOnlooker), payload == 1252);
    EXPECT_EQ(bench.passes(kOnlooker, kSubject), payload == 1252);
  }
}

TEST(Mtu, FragmentsPassAPlainLinkAndAreLostOneByOne) {
  Bench bench("loss = 0.1");
  bench.payload = 1472;
  EXPECT_NEAR(bench.stream(kSubject, kOnlooker, 20ms, 20'000).loss, 0.1, 0.01);
  bench.payload = 1473;
  EXPECT_NEAR(bench.stream(kSubject, kOnlooker, 20ms, 20'000).loss, 0.19, 0.01);
}

TEST(Household, SharesOneQueueAndOneAddress) {
  for (const std::string nat : {"none", "cone", "symmetric"}) {
    Bench bench("nat = '" + nat + "'", 3);
    EXPECT_NEAR(to_ms(bench.send(kSubject, kOnlooker).at(0)), 18, 0.01);
    const Address first = bench.source;
    EXPECT_NEAR(to_ms(bench.send(kHousemate, kOnlooker).at(0)), 26, 0.01);
    const Address second = bench.source;
    EXPECT_EQ(first.ip, second.ip);
    for (const auto& [address, node] : {std::pair{first, kSubject}, {second, kHousemate}}) {
      EXPECT_EQ(bench.network.depart(kOnlooker, address, 1, bench.now).route.receiver, node);
      EXPECT_TRUE(bench.passes(kOnlooker, address));
    }
  }
}

TEST(Household, HasAFastLanThatNobodyElseReaches) {
  Bench bench("nat = 'symmetric'\nloss = 0.5\nmtu = 600\ndelay_ms = 30", 2);
  const auto lan = bench.stream(kSubject, kHousemate, 0us, 100);
  EXPECT_EQ(lan.loss, 0);
  EXPECT_NEAR(to_ms(lan.slowest), 1 + 100 * 0.016, 0.01);
  EXPECT_EQ(bench.source, bench.network.socket_address(kSubject));
  EXPECT_FALSE(bench.passes(kOnlooker, kHousemate));
  bench.network.partition(kSubject, 1, false);
  EXPECT_FALSE(bench.passes(kSubject, kHousemate));
}

TEST(Household, ARoamerLeavesItAndTheOthersKeepTheirAddress) {
  Bench bench("", 2);
  const Address staying = bench.network.socket_address(kHousemate);
  bench.network.impair(kSubject, 1, {.up_kbps = 100}, bench.now);
  EXPECT_EQ(bench.network.access(kHousemate).up_kbps, 100U);
  bench.network.begin_roaming(kSubject, 2, bench.now);
  bench.network.end_trouble(kSubject, 2, bench.now);

  EXPECT_EQ(bench.network.access(kHousemate).up_kbps, 1000U);
  EXPECT_TRUE(bench.passes(kOnlooker, staying));
  EXPECT_NEAR(to_ms(bench.send(kSubject, kHousemate).at(0)), 80 + 10 + 2, 1);
  EXPECT_NE(bench.source.ip, staying.ip);
}

TEST(Trace, ReplacesTheRateAndHasItsGaps) {
  const Scratch scratch;
  for (const auto& [from, to] : {std::pair{kSubject, kOnlooker}, {kOnlooker, kSubject}}) {
    Bench bench(traced(scratch, "queue_ms = 500"));
    const auto light = bench.stream(from, to, 201ms, 1000);
    EXPECT_EQ(light.loss, 0);
    EXPECT_NEAR(to_ms(light.fastest), 10, 1.1);
    EXPECT_NEAR(to_ms(light.slowest), 110, 1.1);
    EXPECT_NEAR(bench.stream(from, to, 4ms, 50'000).loss, 1 - 660.0 / 2000, 0.005);
  }
}

TEST(Trace, EachLinkStartsAtItsOwnPlace) {
  const Scratch scratch;
  Bench bench(traced(scratch, "queue_ms = 500"));
  std::set<Time> arrivals;
  const Address witness = bench.network.socket_address(kOnlooker);
  for (NodeId node = 3; node < 23; ++node) {
    bench.network.add_member({}, bench.now);
    arrivals.insert(bench.network.depart(node, witness, kPayload, bench.now).arrivals.at(0));
  }
  EXPECT_GT(arrivals.size(), 8U);
}

TEST(Bulk, FillsTheLinkAndItsQueueUntilItEnds) {
  Bench bench("queue_ms = 200");
  EXPECT_NEAR(share_of_bulk(bench, Direction::kDown), 1, 0.01);
  const auto during = bench.stream(kOnlooker, kSubject, 50ms, 2000);
  EXPECT_NEAR(to_ms(during.fastest), 11 + 0.7 * 230 - 30, 35) << "a loss takes 30% off the window";
  EXPECT_NEAR(to_ms(during.slowest), 211, 3);
  EXPECT_NEAR(to_ms(bench.send(kSubject, kOnlooker).at(0)), 18, 0.01);

  bench.network.end_trouble(kSubject, 1, bench.now);
  bench.now += 300ms;
  EXPECT_NEAR(to_ms(bench.send(kOnlooker, kSubject).at(0)), 11, 0.01);
}

TEST(Bulk, AloneCountsAsSomeoneElsesQueue) {
  Bench bench("queue_ms = 1000");
  const auto waits = [&] { return bench.network.link(kSubject).waits(bench.now); };
  for (int packet = 0; packet < 100; ++packet) bench.send(kSubject, kOnlooker);
  EXPECT_EQ(waits(), check::Waits{});
  share_of_bulk(bench, Direction::kUp);
  EXPECT_GT(waits().foreign_queue, 600ms);
  EXPECT_LE(waits().foreign_queue, 1050ms);
  EXPECT_EQ(waits().up, waits().foreign_queue);
  EXPECT_EQ(waits().down, 0ms);
}

TEST(Bulk, GetsWhatASteadyStreamLeaves) {
  Bench bench;
  EXPECT_NEAR(share_of_bulk(bench, Direction::kDown, 2ms), 0.5, 0.005);
}

// Reno's 1.22 / sqrt(loss) packets a round trip, which CUBIC is built to match on short paths.
TEST(Bulk, IsHeldBackByRandomLossAsTcpIs) {
  Bench bench("loss = 0.02");
  const double packets_a_round_trip = 8000e3 / 8 / 1500 * 0.0315;
  EXPECT_NEAR(share_of_bulk(bench, Direction::kDown) * packets_a_round_trip, 1.22 / std::sqrt(0.02),
              1.5);
}

TEST(Bulk, OutlivesStallsAndADeadLink) {
  Bench stalling("stalls_per_min = 6\nstall_ms = 600");
  EXPECT_NEAR(share_of_bulk(stalling, Direction::kUp), 0.88, 0.08);
  Bench dead("loss = 1");
  EXPECT_EQ(share_of_bulk(dead, Direction::kUp), 0);
}

TEST(Bulk, HousematesInOneEventCountTheirLinkOnce) {
  Bench bench("", 2);
  for (const NodeId node : {kSubject, kHousemate})
    bench.network.begin_bulk(node, 1, Direction::kUp, bench.now);
  check::EventResults event;
  for (const NodeId node : {kSubject, kHousemate})
    bench.network.bulk_use(node, 1, bench.now + 80s).add_to(event);
  EXPECT_EQ(event.bulk_capacity_bytes, 10'000'000U);
  EXPECT_NEAR(event.bulk_bytes, 1e7, 1e5);
}

TEST(Bottleneck, IsOneQueueForAllWhoAreStruck) {
  Bench bench;
  for (const NodeId node : {kOnlooker, kBystander})
    bench.network.impair(node, 1, {.shared_kbps = 800}, bench.now);
  EXPECT_NEAR(to_ms(bench.send(kOnlooker, kBystander).at(0)), 20, 0.01);
  EXPECT_NEAR(to_ms(bench.send(kBystander, kOnlooker).at(0)), 30, 0.01);
  EXPECT_NEAR(bench.stream(kOnlooker, kBystander, 7500us, 10'000).loss, 0.25, 0.005);
}

}  // namespace
}  // namespace lanternhall::scenario
