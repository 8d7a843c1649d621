#include <gtest/gtest.h>

#include "keeper/bed.h"

// The keeper's share of a change of host, at a round trip of 40 ms and with loss each way.
namespace lanternhall::keeper::testing {
namespace {

constexpr size_t kTrials = 400;

class Loss : public ::testing::TestWithParam<size_t> {
 protected:
  // Gives the bed to `trial` with Ada hosting and Bo connected.
  static void repeat(double loss, const std::function<void(Bed&, Member&, Member&)>& trial) {
    for (uint64_t seed = 1; seed <= kTrials; ++seed) {
      Bed bed(GetParam(), seed);
      bed.loss = loss;
      Member& ada = bed.add(1);
      Member& bo = bed.add(2);
      ASSERT_TRUE(ada.create() && bo.look() && ada.say("one"));
      bed.run_for(bed.random.between(3s, 4s));
      trial(bed, ada, bo);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Servers, Loss, ::testing::Values(1, 3),
                         ::testing::PrintToStringParamName());

// Members suspect a dead host after 140 ms, and its successor is to acknowledge by 450 and 750.
TEST_P(Loss, ASuccessorStoresItsFirstEntrySoonAtATenth) {
  std::vector<Duration> took;
  repeat(0.1, [&](Bed& bed, Member& ada, Member& bo) {
    ada.is_up = false;
    const Time began = bed.now;
    bo.stand(Purpose::kElect);
    ASSERT_TRUE(bed.run_until([&] { return bo.client.office() == Office::kElected; }));
    bo.lead();
    ASSERT_TRUE(bo.say("two"));
    took.push_back(bed.now - began);
  });
  std::ranges::sort(took);
  ASSERT_EQ(took.size(), kTrials);
  RecordProperty("p50_ms", static_cast<int>(to_ms(took[kTrials / 2])));
  RecordProperty("p99_ms", static_cast<int>(to_ms(took[kTrials * 99 / 100])));
  EXPECT_LE(took[kTrials / 2], 450ms - 140ms);
  EXPECT_LE(took[kTrials * 99 / 100], 750ms - 140ms);
}

TEST_P(Loss, AHealthyHostWithstandsBallotsAtAFifth) {
  int unseated = 0;
  repeat(0.2, [&](Bed& bed, Member& /*ada*/, Member& bo) {
    bo.stand(Purpose::kElect);
    ASSERT_TRUE(bed.run_until([&] { return bo.client.office() != Office::kStanding; }));
    unseated += bo.client.office() == Office::kElected ? 1 : 0;
  });
  RecordProperty("unseated", unseated);
  EXPECT_LE(unseated, kTrials / 100);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
