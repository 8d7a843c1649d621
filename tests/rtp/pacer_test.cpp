#include "rtp/pacer.h"

#include <gmock/gmock.h>

#include <numeric>

namespace lanternhall::rtp {
namespace {

class Pacing : public testing::Test {
 protected:
  void arrive(int packets_due) {
    for (; packets_due > 0; --packets_due) pacer.add(Bytes{added++});
    pacer.on_arrival();
    release();
  }
  void release() {
    due = pacer.release(now, [this](ByteView datagram) { played.push_back(datagram[0]); });
  }

  Pacer pacer;
  Time now{1h};
  Time due = kNever;
  uint8_t added = 0;
  Bytes played;
};

TEST_F(Pacing, ABurstGoesOutInOrderAndAFewAtATimeThoughNothingFollowsIt) {
  arrive(250);
  EXPECT_EQ(played.size(), Pacer::kBurst);
  while (due != kNever) {
    const size_t before = played.size();
    now = due;
    release();
    ASSERT_LE(played.size() - before, 8);
  }
  Bytes all(250);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_EQ(played, all);
  EXPECT_LE(now, Time{1h} + 100ms);
}

TEST_F(Pacing, AStreamThatIsFasterThanThePaceCatchesUpAndIsThenNotDelayed) {
  arrive(200);
  for (int packet = 0; packet < 2000; ++packet, now += 50us) arrive(1);
  EXPECT_EQ(played.size(), 2200);
  EXPECT_EQ(due, kNever);
}

}  // namespace
}  // namespace lanternhall::rtp
