#include "core/tree/messages.h"

#include <gtest/gtest.h>

#include "core/tree/silence.h"

namespace lanternhall::tree {
namespace {

TEST(Label, OrdersByEpochThenBeaconThenFewestHops) {
  EXPECT_TRUE((Label{{2}, 0, 9}).better_than({{1}, 500, 0}));
  EXPECT_TRUE((Label{{1}, 6, 9}).better_than({{1}, 5, 0}));
  EXPECT_TRUE((Label{{1}, 5, 1}).better_than({{1}, 5, 2}));
  EXPECT_FALSE((Label{{1}, 5, 1}).better_than({{1}, 5, 1}));
}

TEST(TreeMessages, ARescueSurvivesTheWireButNoTruncationDoes) {
  const std::array<uint8_t, 3> cursors{1, 2, 3};
  Message message(Channel::kTree);
  encode(message,
         Rescue{{7, 300}, 1500ms, {{{3, 1, 7}, 990, 2}, 1000}, MemberId{42}, true, 5, cursors});

  Reader whole(message.written());
  const Rescue rescue = std::get<Rescue>(decode_message(whole).value());
  EXPECT_EQ(rescue.generation, (Generation{7, 300}));
  EXPECT_EQ(rescue.lease, 1500ms);
  EXPECT_EQ(rescue.position.label.beacon, 990U);
  EXPECT_EQ(rescue.position.pulse, 1000U);
  EXPECT_EQ(rescue.lost_parent, MemberId{42});
  EXPECT_EQ(rescue.cursors.size(), 3U);

  for (size_t size = 0; size < message.size(); ++size) {
    Reader cut(message.written().first(size));
    EXPECT_FALSE(decode_message(cut)) << size;
  }
}

TEST(TreeMessages, ALeaseBeyondTheLongestIsMalformed) {
  Message message(Channel::kTree);
  encode(message, Prepare{{1, 1}, kLongestLease + 1ms});
  Reader in(message.written());
  EXPECT_FALSE(decode_message(in));
}

TEST(SilenceGauge, WaitsLongerOnALossyLinkUnlessDatagramsAreDense) {
  SilenceGauge gauge;
  const Contact lossy{.round_trip_spread = 5ms, .loss = 0.2F};
  EXPECT_LE(gauge.limit({.round_trip_spread = 5ms, .loss = 0}, Time{}), 80ms);
  EXPECT_GT(gauge.limit(lossy, Time{}), 140ms);
  for (int i = 0; i < 200; ++i) gauge.observe(4ms, 0, Time{});
  EXPECT_LT(gauge.limit(lossy, Time{}), 100ms);
}

TEST(SilenceGauge, IgnoresStallsButLearnsBurstsOfLossAndThenForgets) {
  const Contact parent{.round_trip_spread = 5ms};
  SilenceGauge gauge;
  const Duration calm = gauge.limit(parent, Time{});
  for (int second = 0; second < 10; ++second) gauge.observe(400ms, 0, Time{second * 1s});
  EXPECT_EQ(gauge.limit(parent, Time{10s}), calm);
  for (int second = 10; second < 20; ++second) gauge.observe(200ms, 9, Time{second * 1s});
  EXPECT_GT(gauge.limit(parent, Time{20s}), 600ms);
  EXPECT_EQ(gauge.limit(parent, Time{3min}), calm);
}

}  // namespace
}  // namespace lanternhall::tree
