#include "core/base/random.h"
#include "support/story.h"

// A camera or screen whose encoder does as it is told: it rests while its advice is 0.
namespace lanternhall::story {
namespace {

struct Picture {
  const char* name = "";
  uint8_t sizes = 1;
  VideoTrack track = VideoTrack::kCamera;

  friend std::ostream& operator<<(std::ostream& out, const Picture& picture) {
    return out << picture.name;
  }
};

class SwitchedVideo : public testing::TestWithParam<Picture> {
 protected:
  SwitchedVideo() {
    call.join_all({"ada", "bo"}, {.link = kFibre});
    watch(0);
  }
  void watch(uint32_t tiles) {
    call.tell("ada", [&](Peer& peer, Time now) { peer.watch(now, {.tiles = tiles}); });
  }
  void set_on(bool on) {
    call.tell("bo", [&](Peer& peer, Time now) { peer.set_devices(now, {true, on, on}); });
  }
  bool rests(uint8_t size) const {
    const std::vector<SendAdvice> advice = call.diary("bo").all<SendAdvice>();
    return !advice.empty() && advice.back().layers_kbps.at(size) == 0;
  }
  void send_frame(uint8_t size) {
    Bytes payload(400);
    const check::Stamp stamp{.captured = call.now(),
                             .number = check::frame_number_at(call.now(), 10),
                             .speaker = 1,
                             .floor = check::kNoFloor,
                             .kind = MediaKind::kVideo,
                             .layered = GetParam().sizes > 1,
                             .layer = size,
                             .track = GetParam().track};
    check::write_synthetic(stamp, payload);
    const MediaPacket packet = check::packet_of(stamp, payload);
    call.tell("bo", [&](Peer& peer, Time now) { peer.publish(now, packet); });
  }
  void film(Duration length) {
    for (const Time end = call.now() + length; call.now() < end; call.run_for(100ms)) {
      for (uint8_t size = 0; size < GetParam().sizes; ++size) {
        if (!rests(size)) send_frame(size);
      }
    }
  }
  bool is_seen_within(Duration wait) {
    film(wait);
    const std::vector<Arrival>& arrivals = call.diary("ada").arrivals;
    return std::ranges::any_of(arrivals, [&](const Arrival& one) {
      return one.stamp.speaker == 1 && call.now() - one.stamp.captured < 500ms;
    });
  }

  Story call{{.video_kbps = 0}};
};

TEST_P(SwitchedVideo, IsSentAgainAfterItWasSwitchedOffWhileNobodyWatched) {
  film(5s);
  ASSERT_TRUE(rests(0));
  set_on(false);
  film(1s);
  set_on(true);
  film(5s);
  EXPECT_TRUE(rests(0)) << "still nobody watches";
  watch(9);
  EXPECT_TRUE(is_seen_within(2s));
}

TEST_P(SwitchedVideo, IsSeenAfterAnyOrderOfSwitchingMutingAndWatching) {
  Random random(1);
  for (int round = 0; round < 12; ++round) {
    std::array<bool, 3> allowed{true, true, round > 0};
    const auto flip = [&](size_t which) {
      const bool on = allowed[which] = !allowed[which];
      if (which == 0) set_on(on);
      if (which == 1) call.order("ada", on ? RequestKind::kUnmute : RequestKind::kMute, "bo");
      if (which == 2) watch(on ? 9 : 0);
      film(std::array<Duration, 4>{100ms, 1s, 3s, 6s}[random.below(4)]);
    };
    for (int step = 0; step < 6; ++step) flip(random.below(allowed.size()));
    for (size_t which = 0; which < allowed.size(); ++which) {
      if (!allowed[which]) flip(which);
    }
    ASSERT_TRUE(is_seen_within(3s)) << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Whatever, SwitchedVideo,
                         testing::Values(Picture{"Camera"}, Picture{"Sizes", 3},
                                         Picture{"Screen", 1, VideoTrack::kScreen}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace lanternhall::story
