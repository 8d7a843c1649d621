#include "support/story.h"

// Tabs behind symmetric NATs, which reach the others only through a TURN server.
namespace lanternhall::story {
namespace {

const Person kLaptop{.region = "east", .nat = NatKind::kCone, .client = Client::kTab};
const Person kOnTheMove{
    .region = "east", .link = kPhone, .nat = NatKind::kSymmetric, .client = Client::kPhone};

class TurnInTwoRegions : public testing::Test {
 protected:
  TurnInTwoRegions() {
    call.join_all({"ada", "bo"}, kLaptop);
    call.join("cy", kOnTheMove);
    call.run_for(5s);
    call.mark();
  }
  Duration age_of_audio() const {
    const Arrival& last = call.diary("cy").arrivals.back();
    return last.time - last.stamp.captured;
  }

  Story call{{.video_kbps = 0,
              .rtt_cross_region_ms = 120,
              .has_pages = true,
              .turn = true,
              .turn_regions = {"west", "east"}}};
};

TEST_F(TurnInTwoRegions, APhoneUsesTheServerInItsOwnRegionThoughThatIsListedLast) {
  EXPECT_LT(age_of_audio(), 100ms);
}

TEST_F(TurnInTwoRegions, APhoneWhoseServerDiesHearsTheCallThroughTheOther) {
  call.stop_busiest_turn();
  call.run_for(10s);
  EXPECT_GT(call.gap("cy"), 100ms);
  EXPECT_LT(call.gap("cy"), 5s);
  EXPECT_GT(age_of_audio(), 120ms);
  EXPECT_TRUE(call.settle());
}

// The checker once took what had come by TURN for a direct path, which outlived the server.
TEST(TheOnlyTurnServer, LeavesAPhoneCutOffWhenItDiesAndThePhoneSaysSo) {
  Story call({.video_kbps = 0, .has_pages = true, .turn = true});
  call.join_all({"ada", "bo"}, kLaptop);
  call.join("cy", kOnTheMove);
  call.run_for(5s);
  call.stop_busiest_turn();
  call.run_for(6s);
  EXPECT_EQ(call.state("cy"), PeerState::kDisconnected);
  call.run_for(6s);
}

}  // namespace
}  // namespace lanternhall::story
