#pragma once

#include "scenario/stage.h"

namespace lanternhall::scenario {

// The microphone and camera of one floor: audio every 20 ms, and each frame as a burst of packets.
class SyntheticSpeaker {
 public:
  static constexpr size_t kPacketBytes = 1100;
  static constexpr size_t kKeyframeFactor = 5;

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
  uint32_t frames_per_keyframe_;
  size_t frame_bytes_;
  Time next_audio_;
  Time next_frame_;
  uint32_t last_keyframe_ = 0;
  bool keyframe_wanted_ = true;
};

}  // namespace lanternhall::scenario
