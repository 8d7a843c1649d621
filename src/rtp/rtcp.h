#pragma once

#include <chrono>
#include <optional>
#include <string_view>
#include <vector>

#include "core/base/wire.h"

namespace lanternhall::rtp {

// Tells RTCP from RTP on a shared port (RFC 5761, section 4). The lengths must add up too.
bool is_rtcp(ByteView datagram);

// The SSRCs of which the datagram asks a keyframe, by PLI (RFC 4585) or FIR (RFC 5104).
std::vector<uint32_t> keyframe_requests(ByteView datagram);

// Whether it holds a BYE for that stream.
bool says_goodbye(ByteView datagram, uint32_t ssrc);

// A compound packet that asks by both PLI and FIR, since an encoder may heed only one. `number`
// must differ from that of the previous request, or the encoder takes the FIR for a repeat.
Bytes build_keyframe_request(std::span<const uint32_t> media_ssrcs, uint8_t number);

// Tells an encoder the most that it should send (draft-alvestrand-rmcat-remb).
Bytes build_rate_advice(std::span<const uint32_t> media_ssrcs, uint32_t kbps);

// The time since 1970 on a speaker's clock.
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

// What a timestamp of one stream stands for (RFC 3550, section 6.4.1).
struct SenderReport {
  uint32_t ssrc = 0;
  WallTime time;
  uint32_t timestamp = 0;
  uint32_t packets = 0;
  uint32_t payload_bytes = 0;
};

std::vector<SenderReport> sender_reports(ByteView datagram);

// Players align the streams that have one `canonical_name`.
Bytes build_sender_report(const SenderReport& report, std::string_view canonical_name);
// Says only that the stream's sender is still there.
Bytes build_sign_of_life(uint32_t ssrc, std::string_view canonical_name);

// A sender report as it crosses the call, among its stream's packets. It is an RTCP packet of this
// application's own, so that it cannot be mistaken for anything that an encoder sent.
struct TimingNote {
  uint32_t ssrc = 0;
  uint32_t timestamp = 0;
  uint32_t clock_hz = 0;
  WallTime time;
};

Bytes build_timing_note(const TimingNote& note);
std::optional<TimingNote> parse_timing_note(ByteView datagram);

}  // namespace lanternhall::rtp
