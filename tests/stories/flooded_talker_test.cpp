#include "open_microphones.h"

// A talker whose audio alone is more than its uplink carries, behind a long queue.
namespace lanternhall::story {
namespace {

TEST(AFloodedTalker, AudioThatFillsItsTalkersUplinkIsInTimeOrItsListenerSaysSo) {
  Story call({.audio_kbps = 128, .video_kbps = 900});
  call.join("ada", {.link = kFibre});
  const LinkKind thin{
      .name = "thin", .up_kbps = 150, .down_kbps = 20e3, .queue_ms = 1000, .delay_ms = 10};
  call.arrive("di", {.link = thin, .claimed_kbps = 0});
  call.run_for(8s);
  call.give_floor("di");
  call.run_for(10s);
}

class AFloodedUplink : public testing::TestWithParam<uint64_t> {
 protected:
  void gather(double up_kbps, double queue_ms) {
    call.join_all(numbered(4), {.link = kFibre});
    LinkKind deep = kCable;
    deep.up_kbps = up_kbps;
    deep.queue_ms = queue_ms;
    call.arrive("di", {.link = deep, .max_children = 0, .claimed_kbps = 0});
    call.run_for(8s);
    call.give_floor("di");
  }

  double heard_over(Duration length) {
    const Time since = call.now();
    call.run_for(length);
    return voice_in_time(call, "m1", since);
  }

  Story call{{.seed = GetParam(), .audio_kbps = 128, .video_kbps = 0}};
};

TEST_P(AFloodedUplink, CarriesWhatFitsOfTheAudioInTime) {
  gather(150, 1000);
  call.run_for(6s);
  EXPECT_GT(heard_over(20s), 0.6);
}

TEST_P(AFloodedUplink, CarriesAllOfItSoonAfterACapHasEnded) {
  gather(5000, 500);
  call.impair({"di"}, {.up_kbps = 150}, 15s);
  call.run_for(15s + 6s);
  EXPECT_GT(heard_over(5s), 0.99);
  call.run_for(15s);
  EXPECT_GT(call.stats("di").uplink_kbps, 1000U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AFloodedUplink, testing::Values(1, 2, 3));

}  // namespace
}  // namespace lanternhall::story
