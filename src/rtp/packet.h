#pragma once

#include <optional>

#include "core/base/wire.h"

namespace lanternhall::rtp {

inline constexpr uint8_t kVersion = 2;
inline constexpr uint8_t kMarker = 0x80;  // shares a byte with the payload type
inline constexpr size_t kWordBytes = 4;

// An RTP packet (RFC 3550, section 5.1). The views point into the datagram.
struct Packet {
  bool marker = false;
  uint8_t payload_type = 0;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  uint32_t ssrc = 0;
  std::optional<uint8_t> audio_level;  // RFC 6464: 0 is loudest, 127 is silent
  ByteView payload;                    // without padding
};

std::optional<Packet> parse(ByteView datagram);

// Writes an audio level as header extension 1.
Bytes serialise(const Packet& packet);

}  // namespace lanternhall::rtp
