#include "open_microphones.h"

// An overload ends when its cause does.
namespace lanternhall::story {
namespace {

class Overload : public testing::TestWithParam<uint64_t> {};

TEST_P(Overload, OfAHousesDownlinkEndsWhenTheExtraVoicesStop) {
  const Names all = numbered(12);
  const Names house(all.begin() + 8, all.end());
  Story call({.seed = GetParam(), .video_kbps = 0});
  call.join_all({all.begin(), all.begin() + 8},
                {.link = {.name = "line", .up_kbps = 5000, .down_kbps = 20e3, .delay_ms = 5}});
  call.join_all(house, {.link = {.name = "thin",
                                 .up_kbps = 1640,
                                 .down_kbps = 780,
                                 .delay_ms = 5,
                                 .household = {4, 4}},
                        .nat = NatKind::kCone});
  call.give_floor("m1");
  call.run_for(5s);
  OpenRooms(call, 2, 7, kVoice).run_for(32s);
  call.run_for(10s);

  const Time since = call.now();
  EXPECT_EQ(call.await(call.chat("m0", std::string(800, 'x'))), Answer::kAcked);
  call.run_for(5s);
  for (const std::string& name : house) {
    EXPECT_GT(voice_in_time(call, name, since), 0.98) << name;
    EXPECT_EQ(call.chats(name).size(), 1U) << name;
  }
}

// Far from the rest, each would ask its standby for a copy of the audio.
TEST_P(Overload, OfAHousesDownlinkIsNotMadeByItsStandbys) {
  const Names all = numbered(10);
  const Names house(all.begin() + 6, all.end());
  Story call({.seed = GetParam(), .floors = 2, .video_kbps = 0, .rtt_same_region_ms = 80});
  call.join_all({all.begin(), all.begin() + 6}, {.max_children = 3});
  call.give_floor("m1", 1);
  call.join_all(house, {.link = {.name = "thin",
                                 .up_kbps = 4000,
                                 .down_kbps = 780,
                                 .queue_ms = 500,
                                 .delay_ms = 5,
                                 .household = {4, 4}},
                        .nat = NatKind::kCone,
                        .max_children = 0});
  call.run_for(5s);

  const Time since = call.now();
  call.run_for(10s);
  for (const std::string& name : house) EXPECT_GT(voice_in_time(call, name, since), 0.95) << name;
}

void squeeze_a_shared_link(uint64_t seed, uint8_t level) {
  const Names all = numbered(12);
  Story call({.seed = seed, .video_kbps = 0, .rtt_same_region_ms = 20});
  OpenRooms rooms = gather_and_squeeze(call, level);
  rooms.run_for(13s);

  const Time since = call.now();
  rooms.run_for(10s);
  for (size_t seat = 0; seat < 11; ++seat) {
    EXPECT_GT(voice_in_time(call, all[seat], since), 0.98) << all[seat];
  }
}

TEST_P(Overload, OfASharedLinkEndsWithTheSqueeze) { squeeze_a_shared_link(GetParam(), kQuietRoom); }

TEST_P(Overload, OfASharedLinkEndsThoughFourTalk) { squeeze_a_shared_link(GetParam(), kVoice); }

INSTANTIATE_TEST_SUITE_P(Seeds, Overload, testing::Values(1, 2, 3));

}  // namespace
}  // namespace lanternhall::story
