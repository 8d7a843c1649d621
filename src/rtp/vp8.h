#pragma once

#include <optional>

#include "core/base/wire.h"

namespace lanternhall::rtp {

// What precedes VP8's own bytes in an RTP payload (RFC 7741, section 4.2).
struct Vp8Descriptor {
  bool starts_frame = false;
  bool opens_keyframe = false;  // by the frame's start code, which no other codec has
  std::optional<uint16_t> picture_id;
  bool long_picture_id = false;             // 15 bits, not 7
  std::optional<uint8_t> base_layer_index;  // TL0PICIDX
  std::optional<uint8_t> temporal_layer;
  bool depends_on_base_only = false;
};

std::optional<Vp8Descriptor> parse_vp8(ByteView payload);

// Adds to the picture ID and TL0PICIDX, where the payload has them.
void shift_vp8(std::span<uint8_t> payload, uint16_t pictures, uint8_t base_layers);

}  // namespace lanternhall::rtp
