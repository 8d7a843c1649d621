#pragma once

#include "core/media/noise_floor.h"
#include "rtp/packet.h"

namespace lanternhall::rtp {

// Discontinuous transmission, for Opus encoders that do not do it
// themselves. A microphone that nobody could hear would otherwise wake every listener 50 times a
// second. Sequence numbers close up, so that no player takes what was left out for loss.
class Dtx {
 public:
  // False if the packet is to be left out.
  bool keeps(const Packet& packet, uint8_t level, bool may_be_louder = false);
  // The datagram as it is to be sent. The view lasts until the next call.
  ByteView renumber(Packet packet, ByteView datagram);

 private:
  media::NoiseFloor floor_;
  std::optional<uint32_t> ssrc_;
  uint16_t newest_ = 0;
  uint32_t timestamp_ = 0;
  uint16_t left_out_ = 0;
  Duration quiet_for_{};
  Duration unsent_for_{};
  Bytes renumbered_;
};

}  // namespace lanternhall::rtp
