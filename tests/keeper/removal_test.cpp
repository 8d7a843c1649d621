#include <gtest/gtest.h>

#include "keeper/bed.h"

namespace lanternhall::keeper::testing {
namespace {

class Removal : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(ada.create());
    for (int n = 0; n < 300; ++n) ada.append(std::string(500, 'x'));
    ASSERT_TRUE(ada.say("last"));
    ada.is_up = false;
    bed.run_for(3min);
  }
  Listing listing(size_t server) {
    return bed.server(server).server()->listing_after(bed.now, {}).value_or(Listing{});
  }

  Bed bed{3};
  Member& ada = bed.add(1);
};

TEST_F(Removal, ReachesEveryServerThroughRestartsAndOldDisks) {
  EXPECT_GE(listing(0).idle, 2min);
  EXPECT_EQ(listing(0).entries, ada.last());
  const Time backup = bed.now;
  bed.server(2).stop();
  bed.server(0).server()->remove(bed.now, listing(0).record);
  bed.run_for(2s);
  bed.restart(2);
  ASSERT_TRUE(bed.run_until([&] { return bed.counters().journal_bytes < 100'000; }, 2min));
  bed.restart(0);  // half way through the erasing
  bed.run_for(10s);
  bed.restart(1, backup);
  bed.run_for(2min);
  for (size_t server = 0; server < kMaxServers; ++server) {
    EXPECT_TRUE(bed.serves(server) && listing(server).is_removed);
    EXPECT_EQ(bed.counters(server).records, 0);
    EXPECT_LT(std::ranges::max(bed.server(server).rows(), {}, &Bytes::size).size(), 200);
  }
}

TEST_F(Removal, IsNotForAServerThatIsCutOff) {
  EXPECT_TRUE(bed.server(0).server()->knows_what_is_idle(bed.now));
  bed.set_cut(Bed::address_of(0), Bed::address_of(1));
  bed.run_for(3s);
  EXPECT_FALSE(bed.server(0).server()->knows_what_is_idle(bed.now));
}

TEST_F(Removal, LetsNobodyWriteOrBeginTheCallAgain) {
  bed.server(0).server()->remove(bed.now, listing(0).record);
  bed.run_for(2s);
  ada.is_up = true;
  EXPECT_FALSE(ada.say("more"));
  Member& again = bed.add(1);
  EXPECT_FALSE(again.create());
  ASSERT_TRUE(again.look());
  EXPECT_EQ(again.client.view().standing, Standing::kRemoved);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
