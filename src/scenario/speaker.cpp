#include "scenario/speaker.h"

#include <algorithm>
#include <array>

namespace lanternhall::scenario {
namespace {

constexpr double kBytesPerKilobit = 125;
constexpr uint8_t kSpeechLevel = 30;

size_t bytes_in(double kbps, double seconds) {
  return std::max<size_t>(check::kStampBytes, std::lround(kbps * kBytesPerKilobit * seconds));
}

void emit(const check::Stamp& stamp, size_t bytes, Stage& stage) {
  if (stamp.part == 0) stage.captured(stamp);
  if (!stage.is_local(stamp.speaker)) return;
  std::array<uint8_t, kMaxPayloadBytes> buffer;
  const std::span payload(buffer.data(), bytes);
  check::write_synthetic(stamp, payload);
  MediaPacket packet{
      .kind = stamp.kind, .ends_frame = stamp.part + 1 == stamp.parts, .payload = payload};
  if (stamp.kind == MediaKind::kAudio) {
    packet.audio_level = kSpeechLevel;
  } else {
    packet.keyframe = stamp.since_keyframe == 0;
  }
  stage.publish(stamp.speaker, packet);
}

}  // namespace

FrameSizes::FrameSizes(const CallGroup& group, double kbps)
    : frames_per_keyframe(
          std::clamp<long>(std::lround(group.fps * group.keyframe_s), 1, UINT16_MAX)),
      frame(bytes_in(kbps, frames_per_keyframe / group.fps /
                               (frames_per_keyframe - 1.0 + group.keyframe_ratio))),
      keyframe(std::lround(static_cast<double>(frame) * group.keyframe_ratio)) {}

SyntheticSpeaker::SyntheticSpeaker(const CallPlan& plan, uint8_t floor)
    : floor_(floor),
      fps_(plan.group().fps),
      packet_bytes_(plan.group().packet_bytes),
      sizes_(plan.group(), plan.group().video_kbps) {
  const CallGroup& group = plan.group();
  Random random = plan.random(Purpose::kFloors, floor);
  phase_ = Range{0.05, 0.95}.draw(random);
  audio_bytes_ = bytes_in(group.audio_kbps, to_seconds(check::kAudioInterval));
  next_audio_ = Time{scaled(check::kAudioInterval, phase_)};
  next_frame_ = group.video_kbps > 0 ? frame_time(0) : kNever;
}

Time SyntheticSpeaker::frame_time(uint32_t number) const {
  return Time{from_seconds((number + phase_) / fps_)};
}

void SyntheticSpeaker::capture(Time now, Seat speaker, Stage& stage) {
  for (; next_audio_ <= now; next_audio_ += check::kAudioInterval) {
    if (speaker == kNoSeat) continue;
    emit({.captured = next_audio_,
          .number = check::audio_number_at(next_audio_),
          .speaker = speaker,
          .floor = floor_},
         audio_bytes_, stage);
  }
  while (next_frame_ <= now) {
    const uint32_t number = check::frame_number_at(next_frame_, fps_);
    if (speaker != kNoSeat) {
      capture_frame({.captured = next_frame_,
                     .number = number,
                     .speaker = speaker,
                     .floor = floor_,
                     .kind = MediaKind::kVideo},
                    stage);
    }
    next_frame_ = frame_time(number + 1);
  }
}

void SyntheticSpeaker::capture_frame(check::Stamp stamp, Stage& stage) {
  if (keyframe_wanted_ || stamp.number - last_keyframe_ >= sizes_.frames_per_keyframe) {
    keyframe_wanted_ = false;
    last_keyframe_ = stamp.number;
  }
  stamp.since_keyframe = static_cast<uint16_t>(stamp.number - last_keyframe_);
  const size_t bytes = stamp.since_keyframe == 0 ? sizes_.keyframe : sizes_.frame;
  stamp.parts = static_cast<uint16_t>((bytes + packet_bytes_ - 1) / packet_bytes_);
  for (stamp.part = 0; stamp.part < stamp.parts; ++stamp.part) {
    emit(stamp, (bytes + stamp.part) / stamp.parts, stage);
  }
}

}  // namespace lanternhall::scenario
