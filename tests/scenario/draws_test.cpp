#include <map>

#include "scenario/rehearsal.h"

namespace lanternhall::scenario {
namespace {

TEST(Plan, MembersFollowTheWeightsAndRanges) {
  const Scenario scenario =
      Example{.link = "claim = [0.5, 1.5]",
              .group = "home_share = 0.6",
              .tables =
                  "[[links]]\nname = 'b'\nweight = 3\nup_kbps = 1\ndown_kbps = 1\n"
                  "[[regions]]\nname = 'a'\nweight = 1\n[[regions]]\nname = 'b'\nweight = 4",
              .size = "[6, 9]"}
          .parsed();
  constexpr int kCalls = 8000;
  std::map<NodeId, int> sizes;
  double small_home = 0;
  double at_home = 0;
  double first_link = 0;
  for (uint64_t index = 0; index < kCalls; ++index) {
    const CallPlan plan(scenario, {0, index});
    const MemberPlan member = plan.draw_member(3);
    ++sizes[plan.founders()];
    small_home += plan.home_region() == 0;
    at_home += member.region == plan.home_region();
    first_link += member.link == 0;
    ASSERT_EQ(plan.arrival(0), Time{});
    ASSERT_LE(plan.arrival(plan.founders() - 1), Time{5s});
    ASSERT_LE(std::abs(member.drift_ppm), 100);
    ASSERT_NEAR(plan.draw_member(3, 0).claimed_kbps, 1000, 500);
  }
  EXPECT_THAT(sizes, testing::SizeIs(4));
  for (NodeId size = 6; size <= 9; ++size) EXPECT_NEAR(sizes[size], kCalls / 4.0, 150);
  EXPECT_NEAR(small_home / kCalls, 0.2, 0.02);
  EXPECT_NEAR(at_home / kCalls, 0.6, 0.02);
  EXPECT_NEAR(first_link / kCalls, 0.25, 0.02);
}

TEST(Plan, APeerKnowsOnlyWhatItIsTold) {
  const auto knows = [](const Scenario& scenario) {
    const CallPlan plan(scenario, {});
    const PeerConfig config = plan.config(1, plan.draw_member(1), 0);
    return fmt::format("{}/{}", config.region, config.uplink_kbps);
  };
  EXPECT_EQ(knows(Example{.top = "told = ['region']"}.parsed()), "everywhere/0");
  EXPECT_EQ(knows(Example{.top = "told = ['uplink']"}.parsed()), "/1000");
  EXPECT_EQ(knows(Example{.top = "told = []"}.parsed()), "/0");
  Scenario scenario = Example{}.parsed();
  EXPECT_EQ(knows(scenario), "everywhere/1000");
  leave_untold(scenario);
  EXPECT_EQ(knows(scenario), "/0");
  EXPECT_EQ(scenario.name, "example (untold)");
}

TEST(Plan, ARestartKeepsTheIdentityAndDrawsNewEntropy) {
  const Scenario scenario = Example{}.parsed();
  const CallPlan plan(scenario, {});
  const PeerConfig first = plan.config(0, plan.draw_member(0), 0);
  const PeerConfig second = plan.config(0, plan.draw_member(0), 1);
  EXPECT_EQ(first.identity, second.identity);
  EXPECT_NE(first.entropy, second.entropy);
  EXPECT_TRUE(first.creates_call && !second.creates_call);
}

TEST(Routine, ChatOrdersAndChurnComeAtTheirRates) {
  Rehearsal call({.group = "video_kbps = 0\nchat_per_min = 100\norders_per_min = 100\n"
                           "joins_per_min = 10\nleaves_per_min = 4",
                  .size = "20"});
  std::map<RequestKind, int> requests;
  for (const auto& deed : call.run_to(600).deeds("submit")) ++requests[deed.request.kind];
  EXPECT_NEAR(requests[RequestKind::kChat], 1000, 100);
  EXPECT_NEAR(requests[RequestKind::kMute], 900, 100);
  EXPECT_NEAR(requests[RequestKind::kKick], 100, 30);
  EXPECT_NEAR(call.nodes("add").size(), 100, 30);
  EXPECT_NEAR(call.nodes("leave").size(), 40, 20);

  Rehearsal crashing({.group = "video_kbps = 0\ncrashes_per_min = 4", .size = "100"});
  EXPECT_NEAR(crashing.run_to(600).nodes("stop").size(), 40, 20);
}

TEST(Floors, PassAtTheirMeanTimeAndNeverToAnotherSpeaker) {
  Rehearsal call({.group = "video_kbps = 0\nspeakers = 2\nspeaker_change_s = 4"});
  call.run_to(0);
  for (NodeId node = 0; node < 8; ++node) call.notify(node, StateChanged{PeerState::kConnected});
  for (int second = 1; second <= 600; ++second) {
    call.run_to(second);
    ASSERT_NE(call.holder(0), call.holder(1));
  }
  EXPECT_NEAR(call.nodes("floor").size(), 300, 50);
}

TEST(Speaker, SendsItsBitratesInPacketsOfTheStatedSizes) {
  Rehearsal call({.top = "warm_up_s = 0", .group = "video_kbps = 1200\naudio_kbps = 40"});
  double video_bytes = 0;
  size_t audio_packets = 0;
  std::map<uint32_t, size_t> frames;
  for (const auto& [stamp, bytes] : call.run_to(30).packets()) {
    if (stamp.kind == MediaKind::kAudio) {
      ++audio_packets;
      ASSERT_EQ(bytes, 100U);
    } else {
      ASSERT_LE(bytes, 1100U);
      video_bytes += static_cast<double>(bytes);
      frames[stamp.number] += bytes;
    }
  }
  EXPECT_EQ(audio_packets, 1500U);
  EXPECT_EQ(frames.size(), 900U);
  EXPECT_NEAR(video_bytes * 8 / 30 / 1000, 1200, 1);
  EXPECT_EQ(frames[90], 5 * frames[89]);
}

TEST(Speaker, FollowsThePacketSizeAndTheKeyframeRatio) {
  Rehearsal call({.top = "warm_up_s = 0", .group = "packet_bytes = 1472\nkeyframe_ratio = 20"});
  size_t largest = 0;
  double video_bytes = 0;
  std::map<uint32_t, size_t> frames;
  for (const auto& [stamp, bytes] : call.run_to(30).packets()) {
    if (stamp.kind == MediaKind::kAudio) continue;
    largest = std::max(largest, bytes);
    video_bytes += static_cast<double>(bytes);
    frames[stamp.number] += bytes;
  }
  EXPECT_THAT(largest, testing::AllOf(testing::Gt(1400U), testing::Le(1472U)));
  EXPECT_NEAR(video_bytes * 8 / 30 / 1000, 900, 1);
  EXPECT_EQ(frames[90], 20 * frames[89]);
}

TEST(Plan, HouseholdsFillInTurnAndShareARegion) {
  Rehearsal call({.link = "household = 3",
                  .group = "home_share = 0.5",
                  .tables =
                      "[[regions]]\nname = 'a'\nweight = 1\n[[regions]]\nname = 'b'\nweight = 1\n"
                      "[[events]]\nat_s = 1\ndo = 'join'\ncount = 4"});
  const Cast& cast = call.run_to(2).cast();
  ASSERT_EQ(cast.size(), 12);
  for (NodeId node = 0; node < cast.size(); ++node) {
    const NodeId first = node - node % 3;
    EXPECT_EQ(cast[node].plan.region, cast[first].plan.region);
    EXPECT_EQ(call.network().are_housemates(node, first), node != first);
  }
}

TEST(Speaker, AnswersAKeyframeRequestWithItsNextFrame) {
  Rehearsal call({});
  const size_t before = call.run_to(1).packets().size();
  call.notify(call.holder(0), KeyframeWanted{});
  const auto later = std::span(call.run_to(1.1).packets()).subspan(before);
  const auto frame = std::ranges::find_if(
      later, [](const auto& packet) { return packet.stamp.kind == MediaKind::kVideo; });
  ASSERT_NE(frame, later.end());
  EXPECT_EQ(frame->stamp.since_keyframe, 0);
}

}  // namespace
}  // namespace lanternhall::scenario
