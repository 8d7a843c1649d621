#include "open_microphones.h"

// Calls whose uplinks have only just enough room, so that the shape of the tree decides who sees.
namespace lanternhall::story {
namespace {

const LinkKind kThinLine{
    .name = "line", .up_kbps = 3000, .down_kbps = 1e5, .queue_ms = 300, .delay_ms = 1};

// Those to whom no video comes in time during the next second.
Names without_video(Story& call, std::span<const std::string> viewers) {
  const Time since = call.now();
  call.run_for(1s);
  Names names;
  for (const std::string& name : viewers) {
    const bool sees = std::ranges::any_of(call.diary(name).arrivals, [&](const Arrival& arrival) {
      return arrival.stamp.kind == MediaKind::kVideo && arrival.time >= since &&
             arrival.time - arrival.stamp.captured <= media::kPlayable;
    });
    if (!sees) names.push_back(name);
  }
  return names;
}

TEST(SeatsWithVideo, ASubtreeThatATransferLeavesWithoutVideoGetsItBack) {
  const Names all = numbered(40);
  const std::span viewers = std::span(all).first(39);
  Story call({.video_kbps = 850, .keyframe_ratio = 1, .rtt_same_region_ms = 86});
  call.join_all(all, {.link = kThinLine});
  call.give_floor(all.back());
  call.run_for(3s);
  ASSERT_EQ(without_video(call, viewers), Names{});

  const auto successor = std::ranges::find_if(
      all, [&](const std::string& name) { return call.parent(name) == call.host(); });
  ASSERT_EQ(call.await(call.transfer_host("m0", *successor)), Answer::kAcked);
  call.run_for(12s);
  EXPECT_EQ(without_video(call, viewers), Names{});
}

TEST(SeatsWithVideo, ACallWithoutFibreShowsEveryTileAndALargerTalker) {
  const Names all = numbered(12);
  Story call({.layers_kbps = {120, 450, 1400}, .cameras = 12});
  for (const std::string& name : all) {
    call.join(name, {.link = {.name = "cable", .up_kbps = 7500, .down_kbps = 5e4, .delay_ms = 9}});
    call.tell(name, [](Peer& peer, Time now) { peer.watch(now, {.tiles = 11}); });
  }
  call.run_for(14s);
  for (const std::string& name : std::span(all).subspan(1)) {
    const Showing showing = call.diary(name).all<Showing>().back();
    EXPECT_EQ(showing.tiles.size(), 11U) << name;
    const auto talker = std::ranges::find(showing.tiles, "m0", &Showing::Tile::name);
    ASSERT_NE(talker, showing.tiles.end()) << name;
    EXPECT_EQ(talker->layer, 2) << name;
  }
}

}  // namespace
}  // namespace lanternhall::story
