#include "rtp/renumberer.h"

#include <algorithm>
#include <utility>

#include "rtp/codec_witness.h"
#include "rtp/vp8.h"

namespace lanternhall::rtp {
namespace {

// Two sizes of one picture have one capture time, and a player drops a frame that is not later.
constexpr Duration kShortestStep = 1ms;
// A stored keyframe is at most this old, so a timestamp further from the clock is another run's.
constexpr Duration kFurthestAstray = 10s;
constexpr int kLongestResend = 1000;

}  // namespace

ByteView Renumberer::renumber(Time now, const MediaPacket& media, const Packet& packet,
                              std::optional<WallTime> captured) {
  const bool opens = !std::exchange(in_frame_, !media.ends_frame);
  const bool first = !shown_;
  if (first || (opens && media.keyframe)) {
    begin_keyframe(now, media, packet, captured);
  } else if (packet.ssrc != source_.ssrc) {
    return media.payload;
  } else if (const int lead = steps_from(source_.sequence, packet.sequence);
             lead <= 0 && lead > -kLongestResend) {
    return {};
  }
  if (opens && !first) close_up(packet);

  rewritten_.assign(media.payload.begin(), media.payload.end());
  const Packet& shown = shown_.value_or(packet);
  const bool picture = packet.payload_type == source_.payload_type;
  const Packet header{.payload_type = picture ? shown.payload_type : packet.payload_type,
                      .sequence = static_cast<uint16_t>(packet.sequence + shift_.sequence),
                      .timestamp = packet.timestamp + shift_.timestamp,
                      .ssrc = shown.ssrc};
  rewrite_header(rewritten_, header);
  source_.sequence = packet.sequence;
  latest_.sequence = header.sequence;
  if (!picture || packet.payload.empty()) return rewritten_;

  latest_.timestamp = header.timestamp;
  latest_arrived_ = now;
  latest_captured_ = captured;
  if (vp8_) {
    const auto payload =
        std::span(rewritten_)
            .subspan(packet.payload.data() - media.payload.data(), packet.payload.size());
    shift_vp8(payload, shift_.picture, shift_.base_layer);
    const Vp8Descriptor descriptor = parse_vp8(payload).value_or(Vp8Descriptor{});
    latest_.picture = descriptor.picture_id.value_or(latest_.picture);
    latest_.base_layer = descriptor.base_layer_index.value_or(latest_.base_layer);
  }
  return rewritten_;
}

void Renumberer::begin_keyframe(Time now, const MediaPacket& media, const Packet& packet,
                                std::optional<WallTime> captured) {
  const Vp8Descriptor descriptor = parse_vp8(packet.payload).value_or(Vp8Descriptor{});
  if (shown_) {
    const Duration elapsed = now - latest_arrived_;
    const Duration step =
        time_from(latest_.timestamp, packet.timestamp + shift_.timestamp, kVideoClockHz);
    if (packet.ssrc != source_.ssrc || media.layer != layer_ || step <= Duration{} ||
        step > elapsed + kFurthestAstray) {
      const Duration later = captured && latest_captured_ ? *captured - *latest_captured_ : elapsed;
      const Duration bounded = std::clamp(later, kShortestStep, elapsed + kFurthestAstray);
      shift_.timestamp = latest_.timestamp + ticks_in(bounded, kVideoClockHz) - packet.timestamp;
    }
    shift_.base_layer = latest_.base_layer + 1 - descriptor.base_layer_index.value_or(0);
    // Another codec must not go under the old one's type.
    if (descriptor.opens_keyframe != vp8_) shown_->payload_type = packet.payload_type;
  } else {
    shown_ = {.payload_type = packet.payload_type, .ssrc = packet.ssrc};
  }
  source_ = {.payload_type = packet.payload_type, .ssrc = packet.ssrc};
  layer_ = media.layer;
  vp8_ = descriptor.opens_keyframe;
}

// A player takes a missing number for a loss, and freezes until the next keyframe.
void Renumberer::close_up(const Packet& packet) {
  shift_.sequence = latest_.sequence + 1 - packet.sequence;
  const auto descriptor = vp8_ ? parse_vp8(packet.payload) : std::nullopt;
  if (descriptor && descriptor->picture_id && packet.payload_type == source_.payload_type) {
    shift_.picture = latest_.picture + 1 - *descriptor->picture_id;
  }
}

}  // namespace lanternhall::rtp
