#include "support/story.h"

// A layered camera whose encoder makes keyframes only when it likes, and marks no sync frames.
namespace lanternhall::story {
namespace {

class DeafEncoder : public testing::Test {
 protected:
  DeafEncoder() {
    call.join_all({"ada", "bo", "cy", "di"}, {.link = kFibre});
    call.place("bo", "ada");
    call.place("cy", "bo");
    call.place("di", "ada");
    call.run_for(3s);
  }
  void publish(const MediaPacket& packet) {
    call.tell("di", [&](Peer& peer, Time now) { peer.publish(now, packet); });
  }
  // A keyframe and what follows it, in these sizes and in this order.
  void film(Duration length, const std::vector<uint8_t>& sizes) {
    since_keyframe = 0;
    go_on(length, sizes);
  }
  void go_on(Duration length, const std::vector<uint8_t>& sizes) {
    Bytes payload(1000);
    for (const Time end = call.now() + length; call.now() < end; ++since_keyframe) {
      for (const uint8_t size : sizes) {
        const check::Stamp stamp{.captured = call.now(),
                                 .number = check::frame_number_at(call.now(), 30),
                                 .since_keyframe = since_keyframe,
                                 .speaker = 3,
                                 .floor = check::kNoFloor,
                                 .kind = MediaKind::kVideo,
                                 .layered = layered,
                                 .layer = size};
        check::write_synthetic(stamp, payload);
        MediaPacket packet = check::packet_of(stamp, payload);
        packet.sync = false;
        publish(packet);
      }
      call.run_for(33'334us);
    }
  }
  size_t asks() const { return call.diary("di").all<KeyframeWanted>().size(); }
  void cap(uint32_t kbps) {
    call.tell("cy", [&](Peer& peer, Time now) { peer.watch(now, {.max_kbps = kbps}); });
  }
  void expect_everyone_to_see() const {
    for (const char* name : {"ada", "bo", "cy"}) {
      const std::vector<Showing> shown = call.diary(name).all<Showing>();
      EXPECT_TRUE(!shown.empty() && shown.back().tiles.size() == 1) << name;
    }
  }

  Story call{{.video_kbps = 0}};
  uint16_t since_keyframe = 0;
  bool layered = true;
};

TEST_F(DeafEncoder, ItsFirstKeyframeReachesEveryone) {
  film(3s, {0, 1});
  expect_everyone_to_see();
}

TEST_F(DeafEncoder, ItsFirstKeyframeReachesEveryoneIfTheLargerSizeComesFirst) {
  film(3s, {1, 0});
  expect_everyone_to_see();
}

TEST_F(DeafEncoder, AKeyframeIsAskedForWhenTheFullFrameRateCannotResume) {
  film(2s, {0});
  film(1s, {0});
  const size_t before = asks();
  go_on(2s, {0});
  cap(240);
  go_on(4s, {0});
  expect_everyone_to_see();
  EXPECT_EQ(asks(), before);
  cap(0);
  go_on(5s, {0});
  EXPECT_GT(asks(), before);
}

TEST_F(DeafEncoder, ACameraThatTurnsPlainHasNoFrameDeliveredTwice) {
  film(2s, {0, 1});
  layered = false;
  for (int keyframe = 0; keyframe < 3; ++keyframe) film(1s, {0});  // which would be a violation
  expect_everyone_to_see();
}

TEST_F(DeafEncoder, APinnedCameraGoesOnAfterAPauseWithNoKeyframe) {
  const auto shown = [this] { return call.diary("cy").all<Showing>(); };
  const std::vector<Showing::Tile> large{{"di", VideoTrack::kCamera, 1}};
  for (const uint32_t kbps : {0, 5000}) {
    call.tell("cy",
              [&](Peer& peer, Time now) { peer.watch(now, {.pins = {"di"}, .max_kbps = kbps}); });
    for (const Duration pause : {2s, 5s, 20s}) {
      film(3s, {0, 1});
      film(3s, {0, 1});
      call.run_for(pause);
      go_on(500ms, {0, 1});
      ASSERT_EQ(shown().back().tiles, large) << to_seconds(pause);
      const size_t changes = shown().size();
      go_on(4s, {0, 1});
      ASSERT_EQ(shown().size(), changes) << to_seconds(pause);
    }
  }
}

TEST_F(DeafEncoder, DamageAtTheInputAsksForAKeyframeOfThatSize) {
  film(2s, {0, 1});
  film(2s, {0, 1});
  const size_t before = asks();
  publish({.kind = MediaKind::kVideo, .layered = true, .layer = 1, .damaged = true});
  ASSERT_EQ(asks(), before + 1);
  EXPECT_EQ(call.diary("di").all<KeyframeWanted>().back().layer, 1);
}

}  // namespace
}  // namespace lanternhall::story
