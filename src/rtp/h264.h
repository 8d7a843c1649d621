#pragma once

#include <optional>

#include "core/base/wire.h"

namespace lanternhall::rtp {

// What an RTP payload holds, if it is H.264 in packetization mode 0 or 1 (RFC 6184).
struct H264Payload {
  bool slice = false;
  bool key_unit = false;  // a sequence parameter set, or part of an IDR slice
  // SDP's profile-level-id, from a sequence parameter set whose fields have defined values.
  std::optional<uint32_t> profile_and_level;
};

// Nothing if no H.264 encoder would have sent these bytes.
std::optional<H264Payload> parse_h264(ByteView payload);

}  // namespace lanternhall::rtp
