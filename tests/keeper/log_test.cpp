#include <gmock/gmock.h>

#include "keeper/bed.h"

// What one server and three have in common: storing, electing and reading.
namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

class Keeper : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(ada.create()); }
  void restart_all() {
    for (size_t index = 0; index < GetParam(); ++index) bed.restart(index);
  }

  Bed bed{GetParam(), 1, {}, real_suite()};
  Member& ada = bed.add(1);
};
INSTANTIATE_TEST_SUITE_P(Servers, Keeper, ::testing::Values(1, 3),
                         ::testing::PrintToStringParamName());

TEST_P(Keeper, ANewcomerHostsWithEveryEventAfterEveryoneHasGone) {
  ASSERT_TRUE(ada.say("one"));
  ASSERT_TRUE(ada.say("two"));
  ada.is_up = false;
  bed.run_for(24h * 7 / 1000);
  restart_all();
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host());
  EXPECT_THAT(bo.texts(), ElementsAre("first", "one", "two"));
  EXPECT_TRUE(bo.say("three"));
}

TEST_P(Keeper, AnEntryIsStoredInOneRoundTripAndOneSync) {
  bed.run_for(1s);
  const Time began = bed.now;
  ASSERT_TRUE(ada.say("one"));
  EXPECT_LE(bed.now - began, 2 * bed.delay + 8ms);
}

TEST_P(Keeper, NothingCountsAsStoredUntilItIsSynced) {
  for (size_t index = 0; index < quorum_of(GetParam()); ++index) {
    bed.server(index).set_disk_failing(true);
  }
  EXPECT_FALSE(ada.say("one"));
  EXPECT_FALSE(ada.client.in_touch());
  bed.server().set_disk_failing(false);
  EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == 2; }));
}

TEST_P(Keeper, NeitherTheWireNorTheDiskShowsAnEntry) {
  const Bytes text = bytes_of("a secret that is long enough");
  const auto shows = [&](const Bytes& bytes) {
    return std::search(bytes.begin(), bytes.end(), text.begin(), text.end()) != bytes.end();
  };
  bool seen = false;
  bed.tap = [&](const Address&, const Address&, Bytes& datagram) {
    seen = seen || shows(datagram);
    return true;
  };
  ASSERT_TRUE(ada.say("a secret that is long enough"));
  ASSERT_TRUE(bed.add(2).read());
  EXPECT_FALSE(seen);
  EXPECT_TRUE(std::ranges::none_of(bed.server().rows(), shows));
}

TEST_P(Keeper, ALiveHostObjects) {
  Member& bo = bed.add(2);
  EXPECT_FALSE(bo.win());
  EXPECT_EQ(bo.client.refusal(), Refusal::kHostObjects);
  EXPECT_FALSE(ada.client.is_outbid());
  EXPECT_TRUE(ada.say("still here"));
}

TEST_P(Keeper, ASuccessorStoresItsFirstEntryWithinAProbeAndTwoWrites) {
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.look());
  ASSERT_TRUE(ada.say("one"));
  ada.is_up = false;
  const Time began = bed.now;
  bo.stand(Purpose::kElect);
  ASSERT_TRUE(bed.run_until([&] { return bo.client.office() == Office::kElected; }));
  bo.lead();
  ASSERT_TRUE(bo.say("two"));
  EXPECT_LE(bed.now - began, 3 * 48ms + 2 * 48ms);
  EXPECT_THAT(bo.texts(), ElementsAre("first", "one", "two"));
}

TEST_P(Keeper, AHandoverWaitsForNoProbe) {
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.look());
  ada.client.resign();
  const Time began = bed.now;
  bo.stand(Purpose::kElect);
  ASSERT_TRUE(bed.run_until([&] { return bo.client.office() == Office::kElected; }));
  EXPECT_LE(bed.now - began, 4 * bed.delay + 8ms);
}

TEST_P(Keeper, AnOldHostStoresNothingMoreAndIsToldSo) {
  ada.is_up = false;
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.host());
  ada.is_up = true;
  EXPECT_FALSE(ada.say("too late"));
  EXPECT_EQ(ada.client.office(), Office::kDeposed);
  ASSERT_TRUE(bo.say("one"));
  Member& cy = bed.add(3);
  ASSERT_TRUE(cy.read());
  EXPECT_THAT(cy.texts(), ElementsAre("first", "one"));
}

TEST_P(Keeper, AVoteThatIsNeverUsedDoesNotUnseatTheHost) {
  ada.is_up = false;
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.win());
  bo.is_up = false;
  ada.is_up = true;
  ASSERT_TRUE(bed.run_until([&] { return ada.client.is_outbid(); }));
  EXPECT_EQ(ada.client.office(), Office::kHosting);
  ASSERT_TRUE(ada.host());
  EXPECT_TRUE(ada.say("one"));
}

TEST_P(Keeper, AVoteOutlastsARestart) {
  ada.is_up = false;
  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.win());
  bo.is_up = false;
  restart_all();
  Member& cy = bed.add(3);
  cy.client.stand({Purpose::kElect, bo.reign});
  ASSERT_TRUE(bed.run_until([&] { return cy.client.office() != Office::kStanding; }));
  EXPECT_EQ(cy.client.refusal(), Refusal::kTermTaken);
}

TEST_P(Keeper, OneKeyGetsOneBallotInFourTenthsOfASecond) {
  ada.is_up = false;
  bed.run_for(1min);
  Member& bo = bed.add(2);
  Term term = 1;
  const uint64_t before = bed.counters().votes;
  bed.run_until(
      [&] {
        if (bo.client.office() != Office::kStanding)
          bo.client.stand({Purpose::kElect, {0, ++term}});
        return false;
      },
      4s);
  EXPECT_THAT(bed.counters().votes - before, ::testing::AllOf(::testing::Ge(4), ::testing::Le(10)));
}

TEST_P(Keeper, TermsCannotBeUsedUp) {
  ada.is_up = false;
  Member& bo = bed.add(2);
  bo.client.stand({Purpose::kElect, {0, 1 << 20}});
  ASSERT_TRUE(bed.run_until([&] { return bo.client.office() != Office::kStanding; }));
  EXPECT_EQ(bo.client.refusal(), Refusal::kTermTooHigh);
}

TEST_P(Keeper, OnlyAModeratorOverrulesAnObjection) {
  Member& bo = bed.add(2);
  EXPECT_FALSE(bo.win(Purpose::kOverrule));
  ada.objects = false;
  bed.run_for(1s);
  ASSERT_TRUE(bo.host());
  EXPECT_FALSE(ada.win());
  bed.run_for(1s);
  EXPECT_TRUE(ada.host(Purpose::kOverrule));
}

TEST_P(Keeper, ACallCannotBeCreatedTwice) {
  Member& bo = bed.add(2);
  EXPECT_FALSE(bo.create());
  EXPECT_EQ(bo.client.refusal(), Refusal::kExists);
}

TEST_P(Keeper, AHostGoesOnThroughRestartsAndANewAddress) {
  restart_all();
  EXPECT_TRUE(ada.say("one"));
  ada.address.port += 1;
  EXPECT_TRUE(ada.say("two"));
  EXPECT_EQ(ada.reign.term, 1);
}

TEST_P(Keeper, AReaderGetsWhatFollowsAnyPosition) {
  for (int n = 2; n <= 300; ++n) ada.append(std::string(n % 7 == 0 ? kMaxEntryBytes : n, 'x'));
  ASSERT_TRUE(ada.say("last"));
  for (const Position after : {1, 2, 63, 64, 65, 255, 256, 300, 301}) {
    Member& bo = bed.add(2);
    bo.start = after;
    ASSERT_TRUE(bo.read(after));
    const Texts all = ada.texts();
    EXPECT_EQ(bo.texts(), Texts(all.begin() + after, all.end()));
    EXPECT_EQ(bo.client.view().kept, 301);
  }
}

TEST_P(Keeper, ANewcomerStartsFromTheSnapshotAndAReturningMemberDoesNot) {
  for (const char* text : {"two", "three", "four"}) ASSERT_TRUE(ada.say(text));
  Snapshot snapshot{{1, 3}, Bytes(30'000)};
  for (uint8_t& byte : snapshot.bytes) byte = static_cast<uint8_t>(bed.random.next());
  ada.client.offer(snapshot);
  const Time began = bed.now;
  ASSERT_TRUE(ada.say("five"));
  ASSERT_TRUE(ada.say("six"));
  EXPECT_LE(bed.now - began, 2 * 56ms) << "entries do not wait for a snapshot";
  bed.run_for(3s);
  bed.loss = 0.2;
  bed.jitter = 10ms;

  Member& bo = bed.add(2);
  ASSERT_TRUE(bo.read());
  EXPECT_EQ(bo.snapshot.value_or(Snapshot{}).bytes, snapshot.bytes);
  EXPECT_THAT(bo.texts(), ElementsAre("four", "five", "six"));
  Member& cy = bed.add(3);
  cy.start = 1;
  ASSERT_TRUE(cy.read(1));
  EXPECT_THAT(cy.texts(), ElementsAre("two", "three", "four", "five", "six"));
}

TEST_P(Keeper, AStartReplaysWhatTheSavedHeadsLack) {
  ASSERT_TRUE(ada.say("one", {Change::admit(MemberId{5})}));
  bed.run_for(70s);
  const MemberId cy = bed.add(3).id();
  ASSERT_TRUE(ada.say("two", {Change::ban(cy)}));
  restart_all();
  Member& kicked = bed.add(3);
  ASSERT_TRUE(kicked.look());
  EXPECT_EQ(kicked.client.view().status, AccessStatus::kBanned);
  EXPECT_TRUE(ada.say("three"));
}

TEST_P(Keeper, AnIdleRecordCostsNoMemory) {
  ada.is_up = false;
  bed.run_for(3min);
  EXPECT_EQ(bed.counters().loaded_records, 0);
  EXPECT_EQ(bed.counters().connections, 0);
  EXPECT_EQ(bed.counters().records, 1);
}

TEST_P(Keeper, AFirstEntryTooLongToGoWithTheCertificateCostsAFewDatagrams) {
  ASSERT_TRUE(ada.win());
  size_t sent = 0;
  bed.tap = [&](const Address& from, const Address&, Bytes&) {
    sent += from == ada.address ? 1 : 0;
    return true;
  };
  ada.lead();
  ASSERT_TRUE(ada.say(std::string(kMaxEntryBytes, 'x')));
  EXPECT_LE(sent, 6 * GetParam());
}

TEST_P(Keeper, AClientThatIsNotUsedSendsNothing) {
  const Address idle = bed.add(2).address;
  size_t sent = 0;
  bed.tap = [&](const Address& from, const Address&, Bytes&) {
    sent += from == idle ? 1 : 0;
    return true;
  };
  bed.run_for(30s);
  EXPECT_EQ(sent, 0);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
