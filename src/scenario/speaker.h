#pragma once

#include "scenario/stage.h"

namespace lanternhall::scenario {

// In bytes. The bitrate includes the regular keyframes.
struct FrameSizes {
  FrameSizes(const CallGroup& group, double kbps);

  uint32_t frames_per_keyframe;
  size_t frame;
  size_t keyframe;
};

// The microphone and camera of one floor: audio every 20 ms, and each frame as a burst of packets.
class SyntheticSpeaker {
 public:
  SyntheticSpeaker(const CallPlan& plan, uint8_t floor);

  Time next_capture() const { return std::min(next_audio_, next_frame_); }
  // Makes what is due by `now`. With kNoSeat the moment passes in silence.
  void capture(Time now, Seat speaker, Stage& stage);
  void want_keyframe() { keyframe_wanted_ = true; }

 private:
  Time frame_time(uint32_t number) const;
  void capture_frame(check::Stamp stamp, Stage& stage);

  uint8_t floor_;
  double fps_;
  double phase_;  // where in its interval each capture falls
  size_t audio_bytes_;
  size_t packet_bytes_;
  FrameSizes sizes_;
  Time next_audio_;
  Time next_frame_;
  uint32_t last_keyframe_ = 0;
  bool keyframe_wanted_ = true;
};

}  // namespace lanternhall::scenario
