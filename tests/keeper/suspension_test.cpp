#include <gtest/gtest.h>

#include "keeper/bed.h"

namespace lanternhall::keeper::testing {
namespace {

class SuspendedCall : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    ASSERT_TRUE(ada.say("before"));
    bed.run_for(1s);
  }
  Listing listing(size_t server) {
    return bed.server(server).server()->listing_after(bed.now, {}).value_or(Listing{});
  }
  void set_suspended(size_t server, bool is_suspended) {
    ASSERT_TRUE(
        bed.server(server).server()->set_suspended(bed.now, listing(server).record, is_suspended));
    bed.run_for(2s);
  }
  bool has_quorum(size_t server) {
    return bed.server(server).server()->has_quorum_for_suspension(bed.now, listing(server).record);
  }

  Bed bed{3};
  Member& ada = bed.add(1);
};

TEST_F(SuspendedCall, TakesNoWriteAndElectsNoHostUntilItIsLiftedAtAnyServer) {
  const Position stored = ada.last();
  set_suspended(0, true);
  EXPECT_FALSE(ada.say("during"));
  EXPECT_EQ(ada.client.view().status, AccessStatus::kSuspended);
  ada.is_up = false;
  EXPECT_FALSE(bed.add(1).host());
  EXPECT_FALSE(bed.add(1).create());
  for (size_t server = 0; server < kMaxServers; ++server)
    EXPECT_EQ(listing(server).entries, stored);
  set_suspended(2, false);
  Member& back = bed.add(1);
  ASSERT_TRUE(back.host());
  EXPECT_TRUE(back.say("after"));
}

TEST_F(SuspendedCall, StaysSoThroughRestartsAndOldOrEmptyDisks) {
  ada.is_up = false;
  const Time backup = bed.now;
  bed.server(2).stop();
  set_suspended(0, true);
  // The first restart replays the row, and the later ones read the saved head.
  const std::array<std::pair<size_t, Time>, 4> restarts{
      {{0, kNever}, {2, kNever}, {1, backup}, {0, kLongAgo}}};
  for (const auto& [server, disk] : restarts) {
    disk == kNever ? bed.restart(server) : bed.restart(server, disk);
    bed.run_for(2min);
  }
  for (size_t server = 0; server < kMaxServers; ++server) bed.restart(server);
  bed.run_for(10s);
  for (size_t server = 0; server < kMaxServers; ++server)
    EXPECT_TRUE(bed.serves(server) && listing(server).is_suspended);
}

TEST_F(SuspendedCall, IsNotConfirmedByAServerThatIsCutOff) {
  for (const size_t other : {1, 2}) bed.set_cut(Bed::address_of(0), Bed::address_of(other));
  set_suspended(0, true);
  EXPECT_FALSE(has_quorum(0));
  bed.heal();
  bed.run_for(5s);
  EXPECT_TRUE(has_quorum(0) && listing(1).is_suspended);
}

TEST_F(SuspendedCall, IsNotConfirmedByWhatAPartnerSaidBeforeTheCommand) {
  set_suspended(0, true);
  for (const size_t other : {0, 1}) bed.set_cut(Bed::address_of(2), Bed::address_of(other));
  set_suspended(0, false);
  const Time began = bed.now;
  set_suspended(2, true);
  EXPECT_FALSE(has_quorum(2));
  EXPECT_TRUE(bed.server(2).server()->partners_known_since(began).none());
  EXPECT_EQ(bed.server(0).server()->partners_known_since(began), 0b010);
}

TEST_F(SuspendedCall, IsConfirmedAgainAfterItsRecordHasLeftMemory) {
  ada.is_up = false;
  set_suspended(0, true);
  ASSERT_TRUE(bed.run_until([&] { return bed.counters(0).loaded_records == 0; }, 5min));
  set_suspended(0, true);
  EXPECT_TRUE(has_quorum(0) && listing(1).is_suspended);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
