#pragma once

#include <vector>

#include "rtp/packet.h"

namespace lanternhall::rtp {

// Audio goes to every member ahead of everything else, and is never thinned. So this keeps out of
// the audio input what cannot be audio, such as a camera that was pointed at the wrong port.
class AudioGuard {
 public:
  // Opus at its highest, with room for RTP's headers.
  static constexpr uint32_t kMostKbps = 640;

  enum class Verdict : uint8_t { kAudio, kVideo, kTooFast };

  Verdict judge(Time now, ByteView datagram);

 private:
  struct Sender {
    uint32_t ssrc = 0;
    uint32_t timestamp = 0;
    uint16_t sequence = 0;
    Time heard = kLongAgo;
    bool follows_large = false;
    Time split_at = kLongAgo;
    int splits = 0;
  };

  bool splits_frames(Time now, const Packet& packet);
  bool is_too_fast(Time now, size_t bytes, std::optional<uint32_t> ssrc);

  std::vector<Sender> senders_;
  Time paid_until_ = kLongAgo;
  bool shut_ = false;
  std::optional<uint32_t> last_ssrc_;
  Time last_heard_ = kLongAgo;
  Duration pause_unpaid_{};  // what may still come of the last pause, at the highest rate
  Time pause_ended_ = kLongAgo;
};

}  // namespace lanternhall::rtp
