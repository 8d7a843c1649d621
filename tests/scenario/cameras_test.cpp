#include <map>
#include <set>

#include "scenario/rehearsal.h"

namespace lanternhall::scenario {
namespace {

using Packets = std::span<const Rehearsal::Packet>;

Example gallery(std::string_view more = "", std::string tables = "") {
  return {.top = "warm_up_s = 0",
          .group = fmt::format("layers_kbps = [120, 450, 1400]\norders_per_min = 0\n{}", more),
          .tables = std::move(tables)};
}

// What is sent in the next stretch of time.
Packets play(Rehearsal& call, double until_s) {
  const size_t before = call.packets().size();
  return std::span(call.run_to(until_s).packets()).subspan(before);
}

std::vector<check::Stamp> frames_of(Packets packets, NodeId node, uint8_t layer) {
  std::vector<check::Stamp> frames;
  for (const auto& [stamp, bytes] : packets) {
    const bool begins_frame = stamp.kind == MediaKind::kVideo && stamp.part == 0;
    if (begins_frame && stamp.speaker == node && stamp.layer == layer) frames.push_back(stamp);
  }
  return frames;
}

double kilobits(Packets packets, NodeId node, uint8_t layer, bool with_droppable = true) {
  double sum = 0;
  for (const auto& [stamp, bytes] : packets) {
    if (stamp.kind != MediaKind::kVideo || stamp.speaker != node || stamp.layer != layer) continue;
    if (with_droppable || !stamp.is_droppable()) sum += static_cast<double>(bytes) / 125;
  }
  return sum;
}

TEST(Cameras, AreAlwaysOnAndSilentWithoutAFloor) {
  Rehearsal call(gallery("cameras = 100"));
  const Packets sent = play(call, 30);
  std::map<NodeId, int> audio;
  for (const auto& [stamp, bytes] : sent) {
    EXPECT_EQ(stamp.floor == 0, stamp.speaker == 1);
    audio[stamp.speaker] += stamp.kind == MediaKind::kAudio;
  }
  for (NodeId node = 0; node < 8; ++node) {
    EXPECT_EQ(audio[node], node == 1 ? 1500 : 75);
    EXPECT_NEAR(kilobits(sent, node, 0) / 30, 120, 0.5);
    EXPECT_NEAR(kilobits(sent, node, 2) / 30, 1400, 1);
    EXPECT_NEAR(kilobits(sent, node, 1, false) / 30, 0.6 * 450, 1);
  }
}

TEST(Cameras, KeepTheFloorsWhileAnyIsLeft) {
  Rehearsal call(gallery("cameras = 3\nspeaker_change_s = 1"));
  const std::vector<NodeId> cameras = call.plan().cameras();
  ASSERT_EQ(cameras.size(), 3U);
  const std::vector<NodeId> holders = call.run_to(60).nodes("floor");
  const std::set<NodeId> after_the_host(std::ranges::find(holders, 1) + 1, holders.end());
  EXPECT_THAT(after_the_host, testing::ElementsAreArray(cameras));

  for (const NodeId node : cameras) call.notify(node, StateChanged{PeerState::kLeft});
  const Packets later = play(call, 60.5);
  ASSERT_FALSE(call.plan().has_camera(call.holder(0)));
  EXPECT_FALSE(frames_of(later, call.holder(0), 2).empty());
}

TEST(Cameras, FollowAdviceAfterAFifthOfASecondAndNoLowerThanHalf) {
  Rehearsal call(gallery("cameras = 8"));
  call.run_to(2.8).notify(4, SendAdvice{.layers_kbps = {500, 0, 100}});
  call.notify(5, SendAdvice{.layers_kbps = {90}});
  EXPECT_EQ(frames_of(play(call, 3), 4, 1).size(), 6U);
  const Packets advised = play(call, 9);
  EXPECT_NEAR(kilobits(advised, 4, 0) / 6, 120, 0.5);
  EXPECT_EQ(kilobits(advised, 4, 1), 0);
  EXPECT_NEAR(kilobits(advised, 4, 2) / 6, 700, 1);
  EXPECT_NEAR(kilobits(advised, 5, 0) / 6, 90, 0.5);

  call.notify(4, SendAdvice{.layers_kbps = {120, 450, 1400}});
  const Packets resumed = play(call, 9.5);
  EXPECT_EQ(frames_of(resumed, 4, 1).size(), 9U);
  EXPECT_EQ(frames_of(resumed, 4, 1).at(0).since_keyframe, 0);
}

TEST(Cameras, ANewcomerIsAsLikelyToHaveOneAsAFounder) {
  Rehearsal call(gallery("cameras = 4", "[[events]]\nat_s = 1\ndo = 'join'\ncount = 60"));
  const NodeId founders = call.plan().founders();
  call.run_to(2);
  const Packets sent = play(call, 3);
  int cameras = 0;
  for (NodeId node = founders; node < founders + 60; ++node) {
    EXPECT_EQ(frames_of(sent, node, 0).size(), call.plan().has_camera(node) ? 30U : 0U) << node;
    cameras += call.plan().has_camera(node) ? 1 : 0;
  }
  EXPECT_NEAR(cameras, 60. * 4 / founders, 10);
}

TEST(Cameras, EachLayerHasItsOwnKeyframes) {
  Rehearsal call(gallery("cameras = 8"));
  call.run_to(1).notify(4, KeyframeWanted{.layer = 2});
  const Packets next = play(call, 1.1);
  EXPECT_EQ(frames_of(next, 4, 2).at(0).since_keyframe, 0);
  EXPECT_EQ(frames_of(next, 4, 1).at(0).since_keyframe, 30);
}

TEST(Cameras, ARestartedOneBeginsWithAKeyframeAndNoAdvice) {
  Rehearsal call(gallery("cameras = 8",
                         "[[events]]\nat_s = 1\ndo = 'kill'\nwho = 'all'\nrestart_after_s = 1"));
  call.run_to(0.1).notify(4, SendAdvice{.layers_kbps = {120, 0, 0}});
  call.run_to(1);
  EXPECT_TRUE(play(call, 1.99).empty());
  const Packets back = play(call, 2.1);
  for (const uint8_t layer : {0, 2}) EXPECT_EQ(frames_of(back, 4, layer).at(0).since_keyframe, 0);
}

TEST(Cameras, EachMemberPinsOthersOfItsOwnChoosing) {
  const Scenario scenario = gallery("cameras = 5\ntiles = 4\npins = 2").parsed();
  const CallPlan plan(scenario, {});
  std::set<std::vector<NodeId>> choices;
  for (NodeId node = 0; node < 10; ++node) {
    const std::vector<NodeId> pins = plan.truth(node, {}, {}).pins;
    ASSERT_EQ(pins.size(), 2U);
    EXPECT_THAT(pins, testing::IsSubsetOf(plan.cameras()));
    EXPECT_EQ(std::ranges::count(pins, node), 0);
    EXPECT_EQ(plan.watching(node).tiles, 4U);
    EXPECT_EQ(plan.watching(node).pins.at(0), plan.draw_member(pins[0]).name);
    choices.insert(pins);
  }
  EXPECT_GT(choices.size(), 3U);
}

}  // namespace
}  // namespace lanternhall::scenario
