#pragma once

#include <vector>

#include "core/base/wire.h"

namespace lanternhall::rtp {

// Tells RTCP from RTP on a shared port (RFC 5761, section 4). The lengths must add up too.
bool is_rtcp(ByteView datagram);

// The SSRCs of which the datagram asks a keyframe, by PLI (RFC 4585) or FIR (RFC 5104).
std::vector<uint32_t> keyframe_requests(ByteView datagram);

// A compound packet that asks by both PLI and FIR, since an encoder may heed only one. `number`
// must differ from that of the previous request, or the encoder takes the FIR for a repeat.
Bytes build_keyframe_request(uint32_t media_ssrc, uint8_t number);

}  // namespace lanternhall::rtp
