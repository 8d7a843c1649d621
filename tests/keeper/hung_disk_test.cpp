#include <gtest/gtest.h>

#include "keeper/bed.h"

// What a server keeps for its clients while its disk does not answer.
namespace lanternhall::keeper::testing {
namespace {

TEST(HungDisk, KeepsNoAnswerThatARepeatOrTheEndOfItsConnectionHasMadeUseless) {
  Bed bed(1);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  bed.server().set_disk_hung(true);
  ada.append("waits");
  bed.run_for(5min);
  EXPECT_LT(bed.counters().held_replies, 30);
  EXPECT_EQ(bed.counters().connections, 1);

  ada.is_up = false;
  bed.run_for(1min);
  EXPECT_EQ(bed.counters().held_replies, 0);

  ada.is_up = true;
  bed.server().set_disk_hung(false);
  EXPECT_TRUE(bed.run_until([&] { return ada.client.stored() == 2; }));
}

TEST(HungDisk, ThatIsOnlySlowAnswersAHostThatNeverStopsWriting) {
  Bed bed(1);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.create());
  bed.server().set_sync_time(1500ms);
  for (int line = 0; line < 100; ++line) {
    ada.append("more");
    bed.run_for(100ms);
  }
  EXPECT_GT(ada.client.stored(), 50);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
