#pragma once

#include <array>
#include <functional>

#include "rtp/capture_clock.h"
#include "rtp/dtx.h"
#include "rtp/framer.h"
#include "rtp/level_meter.h"
#include "rtp/rtcp.h"

namespace lanternhall::rtp {

// One of a member's inputs: the microphone, the screen, or one size of the camera.
struct Input {
  MediaKind kind = MediaKind::kAudio;
  VideoTrack track = VideoTrack::kCamera;
  uint8_t layer = 0;

  static constexpr size_t kCount = 2 + kMaxLayers;
  constexpr size_t index() const {
    if (kind == MediaKind::kAudio) return 0;
    return track == VideoTrack::kScreen ? 1 : 2 + layer;
  }
};

// Turns what a member's encoders send into packets for the call: the same bytes, labelled with what
// relays need to know. A layered camera goes in whole frames that decode, since listeners can see
// no gaps in it. Now and then it adds a timing note, by which listeners align the streams.
class Publisher {
 public:
  using Sink = std::function<void(const MediaPacket& packet)>;

  // `clock_zero` is the wall time at which this machine's own clock read zero.
  Publisher(WallTime clock_zero, Sink sink);

  void set_camera_sizes(size_t sizes) { camera_sizes_ = sizes; }

  // A datagram that is not RTP becomes a frame of its own. It keeps `taken` however long it waits.
  void on_rtp(Time now, Input input, ByteView datagram, Time taken = kNever);
  void on_rtcp(Time now, Input input, ByteView datagram);
  // Whether this RTCP says that the input's main stream has ended, and no other goes on for it.
  bool ends_with(Time now, Input input, ByteView rtcp);
  void on_timer(Time now);
  Time deadline() const;

  std::vector<uint32_t> ssrcs(Input input) const { return lanes_[input.index()].inspector.ssrcs(); }
  // Whether more than one input is in use, so that there is something to align.
  bool has_streams_to_align(Time now) const;

 private:
  struct Held {
    Time arrived;
    MediaPacket labels;
    TimingNote note;
    Bytes datagram;
  };
  struct Lane {
    Inspector inspector;
    CaptureClock clock;
    Time heard = kLongAgo;
    Time noted = kLongAgo;
    Time taken = kNever;  // of the newest datagram
    TimingNote note;      // of the main stream's latest packet
    MediaPacket latest;   // its labels
    // H.264's parameter sets and what follows, until a slice tells whether they open a keyframe.
    std::vector<Held> held;
    // Of a camera.
    Inspector::Finding picture;  // the latest that was neither padding nor parity
    bool labels_temporal_layers = false;
    uint8_t top_temporal_layer = 0;
    Time on_trial_since = kNever;  // it has seemed readable, and the framer has found no keyframe
    bool proven = false;           // it has found one
    bool needs_keyframe = false;   // frames were passed over while the camera went out plain
    Resequencer order;
    Framer framer;

    Time held_until() const {
      return held.empty() ? kNever : held.front().arrived + Inspector::kLongestSliceWait;
    }
  };

  static MediaPacket bystander(Time now, const Lane& lane, MediaPacket labels);
  void label_audio(Time now, MediaPacket& media, const Packet& packet,
                   const Inspector::Finding& found);
  void study_camera(Time now, Lane& lane, const Packet& packet, const Inspector::Finding& found);
  void judge_readable(Time now, Lane& lane);
  bool is_layered(Time now, const Lane& lane) const;
  void take_layered(Time now, uint8_t size, const Packet& packet, ByteView datagram, bool main);
  void publish_frames(Time now, uint8_t size);
  void publish_frame(Time now, uint8_t size, const Frame& frame);
  void report_damage(uint8_t size) const;
  Lane& camera(uint8_t size) {
    return lanes_[Input{MediaKind::kVideo, VideoTrack::kCamera, size}.index()];
  }
  void publish_video(Time now, Lane& lane, MediaPacket media, const TimingNote& note,
                     bool awaits_slice);
  void release_held(Time now, Lane& lane, bool keyframe);
  WallTime captured(Time now, Lane& lane, const Packet& packet, uint32_t hz);
  void publish(Time now, Lane& lane, const MediaPacket& media, const TimingNote& note);

  size_t camera_sizes_ = 1;
  Time unreadable_since_ = kNever;  // no size has been one that can be joined since
  WallTime clock_zero_;
  bool use_reports_ = false;
  Sink sink_;
  std::vector<Lane> lanes_;
  LevelMeter meter_;
  Dtx dtx_;
  Time sound_came_ = kLongAgo;
};

}  // namespace lanternhall::rtp
