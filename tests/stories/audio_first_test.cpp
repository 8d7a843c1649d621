#include "open_microphones.h"

// Where room is short, a voice goes before video and before other people's silence.
namespace lanternhall::story {
namespace {

class AudioFirst : public testing::TestWithParam<uint64_t> {};

TEST_P(AudioFirst, ATransferAmongOpenMicrophonesLeavesNoLongGap) {
  const Names all = numbered(30);
  Story call({.seed = GetParam(), .video_kbps = 0, .rtt_same_region_ms = 50});
  call.join_all(all, {.link = {.name = "line", .up_kbps = 3000, .down_kbps = 1e5, .delay_ms = 2}});
  call.give_floor("m29");
  OpenRooms rooms(call, 0, 29);
  rooms.run_for(6s);

  call.mark();
  const Ticket transfer = call.transfer_host(call.host());
  rooms.run_for(5s);
  EXPECT_EQ(call.answer(transfer), Answer::kAcked);
  for (size_t seat = 0; seat < 29; ++seat) EXPECT_LT(call.gap(all[seat]), 300ms) << all[seat];
}

TEST_P(AudioFirst, AThinListenerHearsTheTalkerAmongOpenMicrophones) {
  Story call({.seed = GetParam(), .video_kbps = 0, .rtt_same_region_ms = 20});
  call.join_all(numbered(9));
  call.give_floor("m8");
  OpenRooms rooms(call, 0, 8);
  call.arrive(
      "thin",
      {.link = {
           .name = "thin", .up_kbps = 5000, .down_kbps = 500, .queue_ms = 200, .delay_ms = 5}});
  rooms.run_for(8s);

  const Time since = call.now();
  rooms.run_for(12s);
  EXPECT_GT(voice_in_time(call, "thin", since), 0.98);
}

TEST_P(AudioFirst, ATalkerOnAThrottledUplinkIsHeardThoughItsCameraIsOn) {
  Story call({.seed = GetParam(), .video_kbps = 900, .rtt_same_region_ms = 20});
  call.join_all(numbered(3));
  call.join(
      "talker",
      {.link = {
           .name = "deep", .up_kbps = 8000, .down_kbps = 1e5, .queue_ms = 1000, .delay_ms = 5}});
  call.give_floor("talker");
  call.run_for(4s);
  call.impair({"talker"}, {.up_kbps = 256});
  call.run_for(10s);

  const Time since = call.now();
  call.run_for(15s);
  EXPECT_GT(voice_in_time(call, "m0", since), 0.98);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AudioFirst, testing::Values(1, 2, 3));

}  // namespace
}  // namespace lanternhall::story
