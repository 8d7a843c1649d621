#include "lecture.h"

// What Bo's devices take in behind a mute or a switch reaches nobody, however late it is read or
// the mute is heard of.
namespace lanternhall::story {
namespace {

struct Device {
  const char* name;
  bool Devices::*on;
  MediaKind kind;
  VideoTrack track = VideoTrack::kCamera;

  friend std::ostream& operator<<(std::ostream& out, const Device& one) { return out << one.name; }
};

class OffMeansOff : public testing::TestWithParam<Device>, public Lecture {
 protected:
  check::Stamp capture() const {
    const Time now = call.now();
    const bool audio = GetParam().kind == MediaKind::kAudio;
    return {.captured = now,
            .number = audio ? check::audio_number_at(now) : check::frame_number_at(now, 30),
            .speaker = 1,
            .floor = check::kNoFloor,
            .kind = GetParam().kind,
            .track = GetParam().track};
  }
  check::Stamp send_for(Duration length) {
    check::Stamp last;
    for (const Time end = call.now() + length; call.now() < end; call.run_for(40ms)) {
      publish(last = capture());
    }
    return last;
  }
  void set(bool on) {
    Devices devices;
    devices.*GetParam().on = on;
    call.tell("bo", [&](Peer& peer, Time now) { peer.set_devices(now, devices); });
  }
  void expect_only_what_follows(const check::Stamp& hidden) {
    const check::Stamp last = send_for(3s);
    call.run_for(1s);
    for (const char* listener : {"ada", "cy", "di"}) {
      EXPECT_EQ(packets_at(listener, hidden), 0U) << listener;
      EXPECT_EQ(packets_at(listener, last), 1U) << listener;
    }
  }
};

TEST_P(OffMeansOff, ThoughTheSwitchOvertakesWhatWaitsInTheSocket) {
  send_for(1s);
  set(false);
  const check::Stamp hidden = capture();
  call.run_for(100ms);
  set(true);
  publish(hidden);
  expect_only_what_follows(hidden);
}

TEST_P(OffMeansOff, ThoughTheUnmuteOvertakesIt) {
  send_for(1s);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  call.run_for(1s);
  const check::Stamp hidden = capture();
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnmute, "bo")), Answer::kAcked);
  call.run_for(200ms);
  publish(hidden);
  expect_only_what_follows(hidden);
}

TEST_P(OffMeansOff, ThoughARepairOutlastsTheMute) {
  send_for(1s);
  call.partition({"bo"});
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kMute, "bo")), Answer::kAcked);
  check::Stamp hidden = capture();
  hidden.since_keyframe = GetParam().kind == MediaKind::kVideo ? 1 : 0;
  publish(hidden);
  call.run_for(40ms);
  ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnmute, "bo")), Answer::kAcked);
  call.heal();
  call.run_for(140ms);
  expect_only_what_follows(hidden);
}

INSTANTIATE_TEST_SUITE_P(
    Each, OffMeansOff,
    testing::Values(Device{"Microphone", &Devices::microphone, MediaKind::kAudio},
                    Device{"Camera", &Devices::camera, MediaKind::kVideo},
                    Device{"Screen", &Devices::screen, MediaKind::kVideo, VideoTrack::kScreen}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace lanternhall::story
