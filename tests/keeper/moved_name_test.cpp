#include <gtest/gtest.h>

#include "keeper/bed.h"

namespace lanternhall::keeper::testing {
namespace {

const Address kElsewhere = Address::v4(0x0b000001, 7100);

TEST(MovedName, DoesNotTakeAHostFromTheServerThatStillHasItsCall) {
  Bed bed(1);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  ada.client.set_servers({kElsewhere});
  EXPECT_TRUE(ada.say("still stored"));
}

TEST(MovedName, IsFollowedOnceTheSameServerAnswersThere) {
  Bed bed(1);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  size_t sent_to_former = 0;
  bed.tap = [&](const Address& from, const Address& to, Bytes& datagram) {
    sent_to_former += from == ada.address && to == Bed::address_of(0);
    if (to == kElsewhere)
      bed.send(kElsewhere, from == ada.address ? Bed::address_of(0) : ada.address, datagram);
    return to != kElsewhere;
  };
  ada.client.set_servers({kElsewhere});
  bed.run_for(2s);
  sent_to_former = 0;
  EXPECT_TRUE(ada.say("stored by the new way"));
  EXPECT_EQ(sent_to_former, 0U);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
