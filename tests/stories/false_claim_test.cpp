#include "open_microphones.h"

// A member claims four times its uplink, and a shaper's bucket lets short trains through.
namespace lanternhall::story {
namespace {

class AFalseClaim : public testing::TestWithParam<double> {};

TEST_P(AFalseClaim, BehindABucketIsLoweredAndStaysSo) {
  LinkKind shaped{.name = "shaped", .up_kbps = 3500, .down_kbps = 1e5, .delay_ms = 5};
  shaped.burst_kb = GetParam();
  Story call({.video_kbps = 900, .rtt_same_region_ms = 20});
  call.join_all(numbered(6), {.link = shaped});
  call.give_floor("m5");
  call.run_for(3s);
  shaped.up_kbps = 2000;
  shaped.queue_ms = 500;
  call.join("boaster", {.link = shaped, .claimed_kbps = 8000});
  call.run_for(8s);

  for (int second = 0; second < 40; ++second) {
    if (second == 10) call.transfer_host(call.host(), "boaster");
    call.run_for(1s);
    ASSERT_LT(call.stats("boaster").uplink_kbps, 3500U) << second;
  }
}

INSTANTIATE_TEST_SUITE_P(Kilobytes, AFalseClaim, testing::Values(64, 160));

}  // namespace
}  // namespace lanternhall::story
