#pragma once

#include <functional>

#include "core/base/random.h"
#include "core/boundary/media_packet.h"

namespace lanternhall::demo {

// About a minute of media. The demo remembers no packet for longer.
inline constexpr size_t kRememberedPackets = 10'000;

struct SentPacket {
  uint64_t number = 0;  // counts audio and video together, from 1
  MediaKind kind = MediaKind::kAudio;
  Time captured;
  Bytes datagram;
};

// The speaker's microphone and camera: RTP shaped like 32 kbit/s of Opus and 900 kbit/s of VP8. It
// keeps what it sent, so that each delivered packet can be compared with the original.
class Floor {
 public:
  using Sink = std::function<void(const SentPacket&)>;

  Floor(Time now, Sink sink) : sink_(std::move(sink)), audio_due_(now), video_due_(now) {}

  // Sends what is due, and returns when more will be.
  Time capture(Time now);
  void force_keyframe() { frames_to_keyframe_ = 0; }

  // The sent packet whose number the datagram bears, if any.
  const SentPacket* original_of(ByteView datagram) const;
  const std::vector<SentPacket>& remembered() const { return sent_; }

 private:
  void capture_frame(Time now);
  void send(MediaKind kind, Time now, bool marker, Bytes payload, size_t payload_bytes);

  Sink sink_;
  Time audio_due_;
  Time video_due_;
  int frames_to_keyframe_ = 0;
  uint64_t last_number_ = 0;
  std::array<uint16_t, 2> sequences_{};
  Random noise_{1};
  std::vector<SentPacket> sent_{kRememberedPackets};
};

}  // namespace lanternhall::demo
