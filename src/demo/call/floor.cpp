#include "demo/call/floor.h"

#include "rtp/packet.h"

namespace lanternhall::demo {
namespace {

constexpr Duration kAudioInterval = 20ms;
constexpr size_t kAudioBytes = 80;
constexpr uint8_t kSpeechLevel = 25;

constexpr int kFramesPerSecond = 30;
constexpr Duration kFrameInterval = Duration{1s} / kFramesPerSecond;
constexpr int kKeyframeEvery = 3 * kFramesPerSecond;
constexpr size_t kVideoBytes = 900;
constexpr int kPacketsPerFrame = 4;
constexpr int kPacketsPerKeyframe = 5 * kPacketsPerFrame;

struct StreamShape {
  uint8_t payload_type;
  uint32_t ssrc;
  int64_t ticks_per_ms;
};
constexpr std::array<StreamShape, 2> kShapes{{{111, 1, 48}, {96, 2, 90}}};

// A VP8 payload descriptor, and in a frame's first packet the frame's tag.
Bytes vp8_opening(bool first_packet, bool keyframe) {
  if (!first_packet) return {0x00};
  return keyframe ? Bytes{0x10, 0x00, 0x00, 0x00, 0x9d, 0x01, 0x2a} : Bytes{0x10, 0x01};
}

// A capture that was held up is not made up for by a burst.
Time next_tick(Time due, Duration interval, Time now) {
  return std::max(due + interval, now + 1ms);
}

}  // namespace

Time Floor::capture(Time now) {
  if (now >= audio_due_) {
    send(MediaKind::kAudio, now, false, {}, kAudioBytes);
    audio_due_ = next_tick(audio_due_, kAudioInterval, now);
  }
  if (now >= video_due_) {
    capture_frame(now);
    video_due_ = next_tick(video_due_, kFrameInterval, now);
  }
  return std::min(audio_due_, video_due_);
}

void Floor::capture_frame(Time now) {
  const bool keyframe = frames_to_keyframe_ == 0;
  frames_to_keyframe_ = (keyframe ? kKeyframeEvery : frames_to_keyframe_) - 1;
  const int count = keyframe ? kPacketsPerKeyframe : kPacketsPerFrame;
  for (int i = 0; i < count; ++i) {
    send(MediaKind::kVideo, now, i + 1 == count, vp8_opening(i == 0, keyframe), kVideoBytes);
  }
}

void Floor::send(MediaKind kind, Time now, bool marker, Bytes payload, size_t payload_bytes) {
  const uint64_t number = ++last_number_;
  while (payload.size() < payload_bytes) payload.push_back(static_cast<uint8_t>(noise_.next()));
  Writer(std::span(payload).last(sizeof number)).fixed(number);

  const auto stream = static_cast<size_t>(kind);
  const StreamShape& shape = kShapes[stream];
  rtp::Packet packet{
      .marker = marker,
      .payload_type = shape.payload_type,
      .sequence = sequences_[stream]++,
      .timestamp = static_cast<uint32_t>(now.time_since_epoch() * shape.ticks_per_ms / 1ms),
      .ssrc = shape.ssrc,
      .payload = payload};
  if (kind == MediaKind::kAudio) packet.audio_level = kSpeechLevel;
  sink_(sent_[number % sent_.size()] = {number, kind, now, rtp::serialise(packet)});
}

const SentPacket* Floor::original_of(ByteView datagram) const {
  if (datagram.size() < sizeof(uint64_t)) return nullptr;
  const auto number = Reader(datagram.last(sizeof(uint64_t))).fixed<uint64_t>();
  const SentPacket& sent = sent_[number % sent_.size()];
  return number != 0 && sent.number == number ? &sent : nullptr;
}

}  // namespace lanternhall::demo
