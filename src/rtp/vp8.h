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
  std::optional<uint8_t> keyframe_index;  // KEYIDX
  size_t size = 0;                        // as it was read
};

std::optional<Vp8Descriptor> parse_vp8(ByteView payload);
// Writes a picture ID in 15 bits, and no KEYIDX.
Bytes serialise_vp8(const Vp8Descriptor& descriptor);

// Whether the picture IDs show that no frame lies between the two.
bool follows_picture(const Vp8Descriptor& earlier, const Vp8Descriptor& later);

// The descriptor's three counters, or what is added to them.
struct Vp8Counts {
  uint16_t pictures = 0;
  uint8_t base_layers = 0;
  uint8_t keyframes = 0;
};

// Adds to those that the payload has.
void shift_vp8(std::span<uint8_t> payload, const Vp8Counts& by);

}  // namespace lanternhall::rtp
