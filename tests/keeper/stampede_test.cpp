#include <gmock/gmock.h>

#include "core/keeper/wire/channel.h"
#include "keeper/bed.h"

// What one call sends its servers when a partition ends, as a whole region's calls then do at once.
namespace lanternhall::keeper::testing {
namespace {

// Ada hosts, and Bo is a member who may stand.
class ACallOfTwo : public ::testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create() && ada.say("joins", {Change::admit(bo.id())}) && bo.look() &&
                bo.read());
    bo.commit = bo.last();
    bed.run_for(3s);
    bed.tap = [this](const Address& /*from*/, const Address& to, Bytes& datagram) {
      if (to == Bed::address_of(0)) ++received[header_of(datagram).value().type];
      return true;
    };
  }
  void cut_off(const Member& member) {
    for (size_t server = 0; server < 3; ++server)
      bed.set_cut(member.address, Bed::address_of(server));
  }
  bool is_answered() {
    return bed.run_until([&] { return bo.client.office() != Office::kStanding; });
  }

  Bed bed{3, GetParam()};
  Member& ada = bed.add(1);
  Member& bo = bed.add(2);
  std::map<Type, int> received;  // by the first server
};
INSTANTIATE_TEST_SUITE_P(Seeds, ACallOfTwo, ::testing::Range<uint64_t>(1, 9));

TEST_P(ACallOfTwo, SendsFewDatagramsForABallotToWhichTheHostHasJustObjected) {
  ASSERT_FALSE(bo.win());
  bed.run_for(500ms);
  received.clear();
  bo.stand(Purpose::kElect);
  ASSERT_TRUE(is_answered());

  EXPECT_EQ(bo.client.refusal(), Refusal::kHostObjects);
  EXPECT_LE(received[Type::kRequest], 7);
}

TEST_P(ACallOfTwo, StillReplacesAHostThatDiesJustAfterItHasObjectedWithinHalfASecond) {
  ASSERT_FALSE(bo.win());
  bed.run_for(500ms);
  ada.is_up = false;
  bo.stand(Purpose::kElect);

  EXPECT_TRUE(bed.run_until([&] { return bo.client.office() == Office::kElected; }, 500ms));
}

TEST_P(ACallOfTwo, KeepsItsHostWhenBothComeBackFromAPartition) {
  cut_off(ada);
  cut_off(bo);
  bed.run_for(2s);
  bo.stand(Purpose::kElect);
  bed.run_for(bed.random.between(8s, 9s));
  bed.heal();
  ASSERT_TRUE(is_answered());

  EXPECT_EQ(bo.client.refusal(), Refusal::kHostObjects);
  EXPECT_TRUE(ada.say("back"));
}

TEST_P(ACallOfTwo, ReplacesAHostThatDiedInAPartitionWithinThreeSecondsOfItsEnd) {
  ada.is_up = false;
  cut_off(bo);
  bo.stand(Purpose::kElect);
  bed.run_for(bed.random.between(8s, 9s));
  bed.heal();

  EXPECT_TRUE(bed.run_until([&] { return bo.client.office() == Office::kElected; }, 3s));
}

TEST_P(ACallOfTwo, ShakesHandsOnceThoughARequestOvertookTheHandshakeAndItsRefusalComesLate) {
  Member& cy = bed.add(3);
  ConnectionId connection{};
  int hellos = 0;
  bed.tap = [&](const Address& from, const Address& to, Bytes& datagram) {
    const Header header = header_of(datagram).value();
    if (from == cy.address && to == Bed::address_of(0) && header.type == Type::kHello) {
      connection = header.connection;
      ++hellos;
    }
    return true;
  };
  ASSERT_TRUE(cy.look());
  cy.client.stay_connected(true);
  bed.send(Bed::address_of(0), cy.address, encode(Header{Type::kReset, connection}));
  bed.run_for(5s);

  EXPECT_EQ(hellos, 1);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
