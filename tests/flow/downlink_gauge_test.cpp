#include "core/flow/downlink_gauge.h"

#include <gtest/gtest.h>

namespace lanternhall::flow {
namespace {

constexpr Time kStart{1h};

// Two senders' datagrams come at 800 kbit/s through a queue that grows to 400 ms and stays.
void fill(DownlinkGauge& gauge, Duration length) {
  uint64_t count = 0;
  for (Time now = kStart; now < kStart + length; now += 10ms) {
    gauge.on_datagram(now, MemberId{1 + ++count % 2}, 1000, 0,
                      std::min<Duration>(now - kStart, 400ms));
  }
}

TEST(DownlinkGauge, StatesWhatALinkCarriesThatIsFullBeforeItsFirstSounding) {
  for (const Duration length : {2s, 3s, 6s}) {
    DownlinkGauge gauge;
    fill(gauge, length);
    EXPECT_LT(gauge.kbps(), 900U) << to_ms(length);
  }
}

TEST(DownlinkGauge, StatesNoLimitBehindADownloadOnALinkThatIsKnownToBeFast) {
  DownlinkGauge gauge;
  gauge.on_sounding(kStart, {.bytes = 50'000, .lasted = 10ms, .sent_kbps = 100'000});
  fill(gauge, 6s);
  EXPECT_EQ(gauge.kbps(), kNoLimit);
}

TEST(DownlinkGauge, TakesBackALimitOnceItsQueueProvesToBeTheWholeCalls) {
  for (const Duration later : {1s, 20s}) {
    DownlinkGauge gauge;
    fill(gauge, 2s);
    ASSERT_LT(gauge.kbps(), 900U);
    gauge.on_crowd(kStart + 2s + later);
    EXPECT_EQ(gauge.kbps() == kNoLimit, later == 1s);
  }
}

}  // namespace
}  // namespace lanternhall::flow
