#pragma once

#include "core/boundary/media_packet.h"
#include "rtp/packet.h"
#include "rtp/rtcp.h"

namespace lanternhall::rtp {

// Makes one RTP stream of a layered camera, which arrives in whole frames and in order, but from
// several encoders and with frames left out. Its SSRC stays that of the first size, and sequence
// numbers, timestamps, VP8 picture IDs and TL0PICIDX run on. Until the first change, nothing
// differs.
class Renumberer {
 public:
  // The datagram to deliver, valid until the next call. Empty if the encoder has sent it before.
  ByteView renumber(Time now, const MediaPacket& media, const Packet& packet,
                    std::optional<WallTime> captured);
  // For a frame's last packet that is not given to renumber().
  void end_frame() { in_frame_ = false; }

 private:
  struct Numbers {
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
    uint16_t picture = 0;
    uint8_t base_layer = 0;
  };

  void begin_keyframe(Time now, const MediaPacket& media, const Packet& packet,
                      std::optional<WallTime> captured);
  void close_up(const Packet& packet);

  std::optional<Packet> shown_;  // the SSRC and payload type that the listener knows
  Packet source_;                // the header of the latest packet of the current size
  uint8_t layer_ = 0;
  bool vp8_ = false;
  bool in_frame_ = false;
  Numbers shift_;
  Numbers latest_;  // after the shift
  Time latest_arrived_;
  std::optional<WallTime> latest_captured_;
  Bytes rewritten_;
};

}  // namespace lanternhall::rtp
