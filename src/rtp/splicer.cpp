#include "rtp/splicer.h"

#include <algorithm>
#include <utility>

#include "rtp/h264.h"

namespace lanternhall::rtp {
namespace {

// Wider than RFC 3550's 100, because a repaired packet can be most of a second late.
constexpr int kLongestMisorder = 2048;
constexpr Duration kLatestRepair = 2s;
// B-frames are sent after frames that are shown later.
constexpr Duration kFurthestReordered = 250ms;
// A newcomer's stored frames may give way to a live keyframe.
constexpr Duration kLongestSkip = 10s;
constexpr Duration kJitter = 100ms;
// Two sizes of one picture have one capture time, and a player drops a frame that is not later.
constexpr Duration kShortestStep = 1ms;
// Less than any frame lasts, so that B-frames stay in their order.
constexpr Duration kLargestCorrection = 8ms;

// With the marker, 64 to 95 look like RTCP (RFC 5761, section 4), and players drop such packets.
uint8_t playable_type(uint8_t payload_type) {
  constexpr uint8_t kFirstLikeRtcp = 64;
  constexpr uint8_t kLikeRtcp = 32;
  const bool like_rtcp =
      payload_type >= kFirstLikeRtcp && payload_type < kFirstLikeRtcp + kLikeRtcp;
  return like_rtcp ? payload_type + kLikeRtcp : payload_type;
}

bool starts_decoder(ByteView payload, Codec codec) {
  if (codec == Codec::kVp8) return parse_vp8(payload).value_or(Vp8Descriptor{}).opens_keyframe;
  return parse_h264(payload).value_or(H264Payload{}).profile_and_level.has_value();
}

}  // namespace

bool is_replayed(const Packet& waiting, const Packet& packet) {
  return steps_from(packet.sequence, waiting.sequence) >= 0 &&
         time_from(waiting.timestamp, packet.timestamp, kVideoClockHz) > kFurthestReordered;
}

ByteView Splicer::splice(Time now, ByteView datagram, const Stream& source) {
  const std::optional<Packet> packet = parse(datagram);
  if (!packet) return {};
  const bool aside = source.codec == Codec::kUnknown && codec_known_ && !cut_ &&
                     packet->ssrc == ssrc_ && packet->payload_type != payload_type_;
  if (aside || source.codec == Codec::kDtmf) {
    leave_out(*packet);
    return {};
  }
  if (!ssrc_) {
    begin_stream(*packet);
  } else if (!continues_run(now, *packet)) {
    // If only the clock has leapt, no frame is missing, and VP8's counters must not say that one
    // is.
    const bool unbroken = !cut_ && packet->ssrc == ssrc_ && lead_of(*packet) == 1 &&
                          vp8_continued_ && !starts_decoder(packet->payload, source.codec);
    begin_run(now, *packet, std::nullopt);
    vp8_continued_ = unbroken;
  }
  return rewrite(now, datagram, *packet, source, std::nullopt);
}

ByteView Splicer::append(Time now, ByteView datagram, const Stream& source, bool opens_keyframe,
                         std::optional<WallTime> captured) {
  const std::optional<Packet> packet = parse(datagram);
  if (!packet) return {};
  if (!ssrc_) {
    begin_stream(*packet);
  } else if (!keeps_time(now, *packet) || (opens_keyframe && time_ahead(*packet) <= Duration{})) {
    begin_run(now, *packet, captured);
  } else {
    shift_.sequence = newest_.sequence + 1 - packet->sequence;
    return_to_clock(*packet);
  }
  const auto vp8 = source.codec == Codec::kVp8 ? parse_vp8(packet->payload) : std::nullopt;
  if (vp8 && vp8->starts_frame) continue_vp8(*vp8, 1);
  return rewrite(now, datagram, *packet, source, captured);
}

bool Splicer::lacks_beginning(Time now, const Packet& packet, Codec codec) const {
  if (kind_ == MediaKind::kAudio || !ssrc_ || cut_ || codec == Codec::kUnknown) return false;
  const bool follows = packet.ssrc == ssrc_ && lead_of(packet) == 1;
  return !follows && !continues_run(now, packet) && !starts_decoder(packet.payload, codec);
}

bool Splicer::awaits_pace(Time now, const Packet& packet) {
  return kind_ == MediaKind::kAudio && continues_run(now, packet) &&
         sound_.awaits_pace({now, packet.timestamp + shift_.timestamp, hz()});
}

std::optional<Stream> Splicer::stream() const {
  return codec_known_ ? std::optional(stream_) : std::nullopt;
}

void Splicer::begin_stream(const Packet& first) {
  stream_ = {first.ssrc, first.payload_type};
  ssrc_ = first.ssrc;
  payload_type_ = first.payload_type;
  cut_ = false;
  newest_ = {static_cast<uint16_t>(first.sequence - 1), first.timestamp};
}

// An encoder may come back with its old SSRC and with numbers near its old ones, and after a long
// mute the numbers may have gone right round. So they must also agree with the timestamp, and the
// timestamp with the clock.
bool Splicer::continues_run(Time now, const Packet& packet) const {
  const int lead = lead_of(packet);
  if (cut_ || packet.ssrc != ssrc_ || lead > kLongestDropout || lead < -kLongestMisorder)
    return false;
  if (lead > 0) return keeps_time(now, packet) && !clock_leapt(now, packet);
  if (now - newest_at_ >= kLatestRepair) return false;
  return fills_hole(packet) || (keeps_time(now, packet) &&
                                time_ahead(packet) < kFurthestReordered && may_be_late(packet));
}

// A backlog comes faster than it was made, so its repairs may be stamped long before the newest.
bool Splicer::fills_hole(const Packet& packet) const {
  if (played_.empty()) return false;
  const uint16_t sequence = renumbered(packet);
  const uint32_t timestamp = packet.timestamp + shift_.timestamp;
  const auto distance = [&](const Played& one) {
    return static_cast<uint16_t>(one.sequence - sequence);
  };
  const auto [next, previous] = std::ranges::minmax(played_, {}, distance);
  return distance(next) > 0 && steps_from(previous.sequence, sequence) > 0 &&
         time_from(previous.timestamp, timestamp, hz()) >= Duration{} &&
         time_from(timestamp, next.timestamp, hz()) >= Duration{};
}

// An old number is a repair only if it fills a hole among packets of its own time.
bool Splicer::may_be_late(const Packet& packet) const {
  const uint16_t sequence = renumbered(packet);
  const auto distance = [&](const Played& one) {
    return static_cast<uint16_t>(one.sequence - sequence);
  };
  const auto next = std::ranges::min_element(played_, {}, distance);
  if (next == played_.end()) return true;
  const Duration later = time_from(next->timestamp, packet.timestamp + shift_.timestamp, hz());
  return distance(*next) == 0 ? later == Duration{} : later < kFurthestReordered;
}

bool Splicer::clock_leapt(Time now, const Packet& packet) const {
  const Duration early = time_ahead(packet) - (now - newest_at_);
  // A leap that stops short of the clock is only a loss within a backlog.
  if (kind_ == MediaKind::kAudio) return early > std::max(kLongestSlip, sound_.arrears() - kJitter);
  // A slide may have come long after it was made, and a player would hold the next back as long.
  return lead_of(packet) == 1 && early > kLongestSlip;
}

bool Splicer::keeps_time(Time now, const Packet& packet) const {
  const Duration ahead = time_ahead(packet);
  return !cut_ && packet.ssrc == ssrc_ && ahead >= -kLatestRepair &&
         ahead < now - newest_at_ + kLongestSkip + sound_.arrears();
}

void Splicer::begin_run(Time now, const Packet& first, std::optional<WallTime> captured) {
  if (std::exchange(cut_, false) || first.ssrc != ssrc_) payload_type_ = first.payload_type;
  ssrc_ = first.ssrc;
  ++runs_ended_;
  left_out_.clear();
  played_.clear();
  seam_ = newest_.sequence;
  shift_.sequence = newest_.sequence + 1 - first.sequence;
  vp8_continued_ = false;

  Duration pause = now - newest_at_ + sound_.end_run();
  if (captured && newest_captured_) {
    const Duration filmed = *captured - *newest_captured_;
    if (std::chrono::abs(filmed - pause) < kLongestSkip) pause = filmed;
  }
  pause -= ahead_of_clock_;
  const Duration step = std::max(pause, kShortestStep);
  ahead_of_clock_ = step - pause;
  shift_.timestamp = newest_.timestamp + ticks_in(step, hz()) - first.timestamp;
}

// The next few frames come a little closer together.
void Splicer::return_to_clock(const Packet& packet) {
  const Duration correction = std::chrono::floor<std::chrono::milliseconds>(
      std::min({ahead_of_clock_, time_ahead(packet) / 4, kLargestCorrection}));
  if (correction <= Duration{}) return;
  ahead_of_clock_ -= correction;
  shift_.timestamp -= ticks_in(correction, hz());
}

// A browser drops frames whose counters lie behind, and takes a gap in them for a loss.
void Splicer::continue_vp8(const Vp8Descriptor& first, int step) {
  const bool new_run = !std::exchange(vp8_continued_, true);
  if (!played_vp8_) return;
  shift_.vp8.pictures = newest_.vp8.pictures + step - first.picture_id.value_or(0);
  if (!new_run && !first.opens_keyframe) return;
  shift_.vp8.base_layers = newest_.vp8.base_layers + step - first.base_layer_index.value_or(0);
  shift_.vp8.keyframes = newest_.vp8.keyframes + 1 - first.keyframe_index.value_or(0);
}

ByteView Splicer::rewrite(Time now, ByteView datagram, const Packet& packet, const Stream& source,
                          std::optional<WallTime> captured) {
  follow_codec(packet, source);
  const bool described = packet.payload_type == payload_type_ && codec_known_;
  Packet header{.marker = packet.marker,
                .payload_type = described ? stream_.payload_type : packet.payload_type,
                .sequence = renumbered(packet),
                .timestamp = packet.timestamp + shift_.timestamp,
                .ssrc = stream_.ssrc};
  const bool newest = lead_of(packet) > 0;
  if (newest && time_ahead(packet) >= Duration{}) {
    newest_.timestamp = header.timestamp;
    newest_captured_ = captured;
  }
  if (newest) {
    newest_.sequence = header.sequence;
    newest_at_ = now;
    std::erase_if(left_out_, [&](uint16_t sequence) {
      return steps_from(sequence, packet.sequence) > kLongestMisorder;
    });
  }
  if (seam_ && steps_from(*seam_, newest_.sequence) > kLongestMisorder) seam_.reset();
  if (seam_ && steps_from(*seam_, header.sequence) <= 0) return {};
  if (played_.size() == kLongestMisorder) played_.pop_front();
  played_.push_back({header.sequence, header.timestamp});
  if (!described && header.payload_type == stream_.payload_type) return {};

  if (kind_ == MediaKind::kAudio) header.timestamp = sound_.stamp({now, header.timestamp, hz()});
  rewritten_.assign(datagram.begin(), datagram.end());
  rewrite_header(rewritten_, header);
  if (described && stream_.codec == Codec::kVp8 && !packet.payload.empty()) {
    const size_t offset = packet.payload.data() - datagram.data();
    rewrite_vp8(std::span(rewritten_).subspan(offset, packet.payload.size()), newest);
  }
  return rewritten_;
}

void Splicer::rewrite_vp8(std::span<uint8_t> payload, bool newest) {
  const std::optional<Vp8Descriptor> vp8 = parse_vp8(payload);
  if (!vp8) return;
  // A run that begins between keyframes leaves a gap, or it would be decoded over the old picture.
  if (!vp8_continued_) continue_vp8(*vp8, vp8->opens_keyframe ? 1 : 2);
  shift_vp8(payload, shift_.vp8);
  played_vp8_ = true;
  if (!newest) return;
  const Vp8Descriptor played = parse_vp8(payload).value_or(*vp8);
  newest_.vp8 = {played.picture_id.value_or(newest_.vp8.pictures),
                 played.base_layer_index.value_or(newest_.vp8.base_layers),
                 played.keyframe_index.value_or(newest_.vp8.keyframes)};
}

void Splicer::follow_codec(const Packet& packet, const Stream& source) {
  if (source.codec == Codec::kUnknown) {
    if (packet.payload_type == payload_type_) codec_known_ = false;
    return;
  }
  codec_known_ = true;
  payload_type_ = packet.payload_type;
  // Another codec needs another description anyway, and may have a static payload type.
  if (source.codec != stream_.codec)
    stream_ = {stream_.ssrc, playable_type(payload_type_), source.codec};
  stream_.profile_and_level = source.profile_and_level;
}

// A player would wait for the missing number as long as it waits for a repair, so later packets
// close up. It is too late for that once one of them has been played.
void Splicer::leave_out(const Packet& packet) {
  const int lead = lead_of(packet);
  if (cut_ || packet.ssrc != ssrc_ || lead <= 0 || lead > kLongestDropout ||
      std::ranges::count(left_out_, packet.sequence) > 0) {
    return;
  }
  if (left_out_.size() == kLongestMisorder) left_out_.erase(left_out_.begin());
  left_out_.push_back(packet.sequence);
  --shift_.sequence;
}

// A late packet does not close up for those that were left out after it.
uint16_t Splicer::renumbered(const Packet& packet) const {
  const auto is_later = [&](uint16_t other) { return steps_from(packet.sequence, other) > 0; };
  return packet.sequence + shift_.sequence + std::ranges::count_if(left_out_, is_later);
}

int Splicer::lead_of(const Packet& packet) const {
  return steps_from(newest_.sequence, renumbered(packet));
}

Duration Splicer::time_ahead(const Packet& packet) const {
  return time_from(newest_.timestamp, packet.timestamp + shift_.timestamp, hz());
}

}  // namespace lanternhall::rtp
