#include <gmock/gmock.h>

#include <functional>

#include "check/meters/media_meter.h"
#include "check/report/figures.h"

namespace lanternhall::check {
namespace {

// p0 asks for three tiles, and is the only listener here. p1 to p5 have cameras, and p1 talks. Each
// frame is one packet of 1,000 bytes.
class Pictures : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 6;
  static constexpr uint32_t kFps = 20;  // and a keyframe each second
  static constexpr uint32_t kSeconds = 10;

  // Whether the frame is delivered. It may change the layer, or the time of delivery.
  using Choice = std::function<bool(Stamp& frame)>;

  Pictures() {
    for (NodeId node = 0; node < kNodes; ++node) {
      Member& member = call.members.emplace_back();
      member.running = true;
      member.local = node == 0;
      member.camera = node != 0;
      meter.add_node();
    }
    meter.on_started(0);
    for (NodeId node = 0; node < kNodes; ++node) meter.on_joined(node);
    pass_floor(1);
  }

  void pass_floor(NodeId holder) {
    call.holders[0] = holder;
    for (NodeId node = 0; node < kNodes; ++node) meter.update(node);
  }

  void play(double seconds, const Choice& choice) {
    for (const uint32_t end = next + std::lround(seconds * kFps); next < end; ++next) {
      for (NodeId camera = 1; camera < kNodes; ++camera) {
        call.now = Time{next * 50ms + 1ms};
        Stamp frame{.captured = call.now,
                    .number = next,
                    .since_keyframe = static_cast<uint16_t>(next % kFps),
                    .speaker = camera,
                    .floor = camera == call.holders[0] ? uint8_t{0} : kNoFloor,
                    .kind = MediaKind::kVideo,
                    .layered = true};
        if (choice(frame)) deliver(frame);
      }
    }
    call.now = Time{next * 50ms};
  }
  void deliver(const Stamp& frame) {
    if (const auto silence = meter.on_deliver(0, frame, 1000)) {
      longest_gap = std::max(longest_gap, silence->until - silence->from);
    }
  }

  Quality finish() {
    call.now += 1s;
    meter.finish();
    return quality_of(results.groups.at(0));
  }

  Results results;
  CallState call{{.layered = true, .tiles = 3, .fps = kFps, .measured_until = Time{kSeconds * 1s}},
                 results};
  MediaMeter meter{call};
  uint32_t next = 0;
  Duration longest_gap{};
};

bool all(const Stamp& /*frame*/) { return true; }

TEST_F(Pictures, MoreThanWasAskedForCountsAsAll) {
  play(kSeconds, all);
  const Quality quality = finish();
  EXPECT_EQ(quality.talker_seen, 1);
  EXPECT_EQ(quality.talker_kbps, 160);
  EXPECT_EQ(quality.tiles_seen, 1);
  EXPECT_EQ(quality.frames_on_time, std::nullopt);
  EXPECT_EQ(results.violation_count(), 0U);
}

TEST_F(Pictures, ATalkerNeedsTenFramesAndATileFive) {
  for (const int frames : {10, 9, 5, 4, 0}) {
    play(2,
         [&](const Stamp& frame) { return frame.speaker == 1 && frame.since_keyframe < frames; });
  }
  const Quality quality = finish();
  EXPECT_EQ(quality.talker_seen, 0.2);
  EXPECT_DOUBLE_EQ(quality.talker_kbps.value_or(0), 8 * 28 / 5.0);
  EXPECT_NEAR(quality.tiles_seen.value_or(0), 0.6 / 3, 1e-5);
}

TEST_F(Pictures, OnlyDroppableFramesMayBeLeftOut) {
  play(5, [](const Stamp& frame) { return !frame.is_droppable(); });
  EXPECT_EQ(longest_gap, 100ms);
  play(5, [](const Stamp& frame) { return frame.since_keyframe != 4; });
  EXPECT_EQ(longest_gap, 850ms);
  EXPECT_EQ(finish().talker_seen, 0.5);
}

TEST_F(Pictures, LateFramesAreNotSeen) {
  play(kSeconds, [&](const Stamp& frame) {
    call.now = frame.captured + 401ms;
    return true;
  });
  EXPECT_EQ(finish().tiles_seen, 0);
}

TEST_F(Pictures, ASizeChangesWithoutAGapOnlyAtAKeyframe) {
  const auto in_layer = [](uint8_t layer) {
    return [layer](Stamp& frame) {
      frame.layer = frame.speaker == 1 ? layer : 0;
      return true;
    };
  };
  play(4, in_layer(0));
  play(2.5, in_layer(2));
  EXPECT_EQ(longest_gap, 50ms);
  play(3.5, in_layer(1));
  EXPECT_EQ(longest_gap, 550ms);
  EXPECT_EQ(finish().layer_changes_per_peer_minute, 12);
}

TEST_F(Pictures, TheFloorCarriesOnToACameraThatWasAlreadyShown) {
  play(4.25, all);
  pass_floor(2);
  play(5.75, [](Stamp& frame) {
    frame.layer = frame.speaker == 2 && frame.number >= 5 * kFps ? 2 : 0;
    return true;
  });
  const Quality quality = finish();
  EXPECT_EQ(longest_gap, 50ms);
  EXPECT_EQ(quality.talker_kbps, 160);
  EXPECT_EQ(quality.layer_changes_per_peer_minute, 0);
}

TEST_F(Pictures, NoOtherCameraStandsInForAPinnedOneWhileThatIsOn) {
  call.members[0].pins = {5};
  const auto without_the_pin = [](const Stamp& frame) { return frame.speaker != 5; };
  play(6, without_the_pin);
  meter.set_muted(5, true);
  play(4, without_the_pin);
  EXPECT_NEAR(finish().tiles_seen.value_or(0), 0.6 * 2 / 3 + 0.4, 1e-5);
}

TEST_F(Pictures, FewerCamerasThanTilesAreAllThatIsOwed) {
  for (const NodeId gone : {3, 4, 5}) {
    call.members[gone].running = false;
    meter.update(gone);
  }
  play(kSeconds, [](const Stamp& frame) { return frame.speaker == 1; });
  EXPECT_EQ(finish().tiles_seen, 0.5);
}

TEST_F(Pictures, AFrameTwiceIsADuplicateButNotInTwoSizes) {
  play(1, [&](Stamp& frame) {
    deliver(frame);
    frame.layer = 1;
    return true;
  });
  EXPECT_EQ(results.violation_count(), 0U);
  play(0.05, [&](const Stamp& frame) {
    deliver(frame);
    return true;
  });
  EXPECT_EQ(results.violation_count(), kNodes - 1U);
}

}  // namespace
}  // namespace lanternhall::check
