#pragma once

#include "core/base/ids.h"
#include "core/base/wire.h"

namespace lanternhall {

// Fits ffmpeg's and GStreamer's default RTP sizes. Up to 1,100 bytes stay within 1,280 on the wire.
inline constexpr size_t kMaxPayloadBytes = 1500;

enum class MediaKind : uint8_t { kAudio, kVideo };

// An opaque payload, with the little that relays need to know about it.
struct MediaPacket {
  MediaKind kind = MediaKind::kAudio;
  bool keyframe = false;      // belongs to a keyframe
  bool ends_frame = true;     // last packet of its frame
  uint8_t audio_level = 127;  // RFC 6464: 0 is loudest, 127 is silent or unknown
  ByteView payload;
};

}  // namespace lanternhall
