#pragma once

#include "support/story.h"

namespace lanternhall::story {

// Slides, from an encoder that ignores requests and sends nothing while the screen stands still.
struct Lecture {
  explicit Lecture(const LinkKind& presenter = kFibre, const LinkKind& viewer = kFibre,
                   uint64_t seed = 1, const LinkKind& others = kFibre)
      : call({.seed = seed, .video_kbps = 0}) {
    call.join("ada", {.link = others});
    call.join("bo", {.link = presenter});
    call.join("cy", {.link = others});
    call.join("di", {.link = viewer});
    call.run_for(2s);
  }
  // Bo shows the next one, which may have waited in its socket.
  void turn(uint16_t packets = 4, bool keyframe = true, Duration waited = {}) {
    slide = {.captured = call.now() - waited,
             .number = check::frame_number_at(call.now() - waited, 30),
             .parts = packets,
             .speaker = 1,
             .floor = check::kNoFloor,
             .kind = MediaKind::kVideo,
             .track = VideoTrack::kScreen};
    slide.since_keyframe = keyframe ? 0 : 1;
    publish(slide);
  }
  void publish(check::Stamp stamp) {
    Bytes payload(1000);
    for (; stamp.part < stamp.parts; ++stamp.part) {
      check::write_synthetic(stamp, payload);
      MediaPacket packet = check::packet_of(stamp, payload);
      call.tell("bo", [&](Peer& peer, Time now) {
        packet.taken = now - (call.now() - stamp.captured);
        peer.publish(now, packet);
      });
    }
  }
  size_t packets_at(const std::string& viewer) const { return packets_at(viewer, slide); }
  size_t packets_at(const std::string& viewer, const check::Stamp& of) const {
    return std::ranges::count_if(call.diary(viewer).arrivals, [&](const Arrival& one) {
      return one.stamp.speaker == of.speaker && one.stamp.number == of.number &&
             one.stamp.kind == of.kind && one.stamp.track == of.track;
    });
  }
  bool shows(const std::string& viewer) const {
    const std::vector<Showing> shown = call.diary(viewer).all<Showing>();
    return !shown.empty() && !shown.back().tiles.empty();
  }
  void expect_slide_once_at(const Names& viewers) {
    call.run_for(12s);
    for (const std::string& viewer : viewers) {
      EXPECT_EQ(packets_at(viewer), slide.parts) << viewer;
      EXPECT_TRUE(shows(viewer)) << viewer;
    }
  }
  void turn_while_cut_off(const std::string& member, Duration outage) {
    turn();
    call.run_for(4s);
    call.partition({member}, outage);
    call.run_for(100ms);
    turn();
    call.run_for(outage);
    expect_slide_once_at({"ada", "cy", "di"});
  }
  // Bo is muted, and changes it before the unmute.
  void expect_slide_to_stay_private() {
    const check::Stamp hidden = slide;
    call.run_for(1s);
    turn(1, /*keyframe=*/false);
    call.run_for(1s);
    const size_t asks = call.diary("bo").all<KeyframeWanted>().size();
    ASSERT_EQ(call.await(call.order("ada", RequestKind::kUnmute, "bo")), Answer::kAcked);
    call.run_for(12s);
    slide = hidden;
    for (const char* viewer : {"ada", "cy", "di"}) EXPECT_EQ(packets_at(viewer), 0U) << viewer;
    EXPECT_GT(call.diary("bo").all<KeyframeWanted>().size(), asks);
  }
  void share(bool on) {
    call.tell("bo", [&](Peer& peer, Time now) { peer.set_devices(now, {.screen = on}); });
  }

  Story call;
  check::Stamp slide;
};

}  // namespace lanternhall::story
