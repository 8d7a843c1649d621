#pragma once

#include "rtp/packet.h"
#include "rtp/vp8.h"

namespace lanternhall::rtp {

// Cuts one encoder's VP8 frames into RTP packets (RFC 7741).
class Vp8Packetizer {
 public:
  struct Frame {
    ByteView bytes;
    uint32_t timestamp = 0;
    bool keyframe = false;
    std::optional<uint8_t> temporal_layer;  // 0 or 1, if the encoder has two
  };

  // With the call's own headers, that crosses any path in one piece.
  static constexpr size_t kLargestPacket = 1068;

  explicit Vp8Packetizer(uint32_t ssrc) : ssrc_(ssrc) {}

  std::vector<Bytes> packetize(const Frame& frame);

 private:
  Vp8Descriptor next_descriptor(const Frame& frame);

  uint32_t ssrc_;
  uint16_t sequence_ = 0;
  uint16_t picture_id_ = 0;
  uint8_t base_layer_index_ = 0;
  uint32_t droppable_since_keyframe_ = 0;
};

}  // namespace lanternhall::rtp
