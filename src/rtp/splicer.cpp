#include "rtp/splicer.h"

#include <algorithm>

namespace lanternhall::rtp {
namespace {

// A longer jump under one SSRC is a restart too (RFC 3550, appendix A.1). Going back, the limit is
// wider than the RFC's 100, because a repaired packet can be most of a second late.
constexpr int kLongestDropout = 3000;
constexpr int kLongestMisorder = 1000;
constexpr Duration kLatestRepair = 2s;
// B-frames are sent after frames that are shown later.
constexpr Duration kFurthestReordered = 250ms;
// A newcomer's stored frames may give way to a live keyframe.
constexpr Duration kLongestSkip = 10s;

}  // namespace

ByteView Splicer::splice(Time now, ByteView datagram, const Stream& source) {
  const std::optional<Packet> packet = parse(datagram);
  if (!packet) return {};
  std::erase_if(left_out_, [&](uint16_t sequence) {
    return packet->ssrc == ssrc_ && steps_from(sequence, packet->sequence) > kLongestMisorder;
  });
  if (source.codec == Codec::kDtmf) {
    leave_out(*packet);
    return {};
  }
  if (!ssrc_) {
    stream_ = {packet->ssrc, packet->payload_type};
    ssrc_ = packet->ssrc;
    payload_type_ = packet->payload_type;
    newest_sequence_ = packet->sequence - 1;
  } else if (!continues_run(now, *packet)) {
    begin_run(now, *packet);
  }
  follow_codec(*packet, source);

  // Comfort noise and the like keep their own type, by which a player knows to skip them.
  const bool described = packet->payload_type == payload_type_ && codec_known_;
  const Packet header{.payload_type = described ? stream_.payload_type : packet->payload_type,
                      .sequence = renumbered(*packet),
                      .timestamp = packet->timestamp + timestamp_shift_,
                      .ssrc = stream_.ssrc};
  if (lead_of(*packet) > 0) {
    newest_sequence_ = header.sequence;
    newest_timestamp_ = header.timestamp;
    newest_at_ = now;
  }
  if (seam_ && steps_from(*seam_, newest_sequence_) > kLongestMisorder) seam_.reset();
  if (seam_ && steps_from(*seam_, header.sequence) <= 0) return {};
  if (!described && header.payload_type == stream_.payload_type) return {};

  rewritten_.assign(datagram.begin(), datagram.end());
  rewrite_header(rewritten_, header);
  return rewritten_;
}

std::optional<Stream> Splicer::stream() const {
  return codec_known_ ? std::optional(stream_) : std::nullopt;
}

// An encoder may come back with its old SSRC and with numbers near its old ones, and after a long
// mute the numbers may have gone right round. So they must also agree with the timestamp, and the
// timestamp with the clock.
bool Splicer::continues_run(Time now, const Packet& packet) const {
  const int lead = lead_of(packet);
  if (packet.ssrc != ssrc_ || lead > kLongestDropout || lead < -kLongestMisorder) return false;
  const Duration silence = now - newest_at_;
  const Duration ahead = time_from(newest_timestamp_, packet.timestamp + timestamp_shift_, hz());
  if (ahead < -kLatestRepair) return false;
  if (lead > 0) return ahead < silence + kLongestSkip;
  return ahead < kFurthestReordered && silence < kLatestRepair;
}

void Splicer::begin_run(Time now, const Packet& first) {
  if (first.ssrc != ssrc_) payload_type_ = first.payload_type;
  ssrc_ = first.ssrc;
  left_out_.clear();
  seam_ = newest_sequence_;
  sequence_shift_ = newest_sequence_ + 1 - first.sequence;
  const Duration pause = std::max<Duration>(now - newest_at_, 1ms);
  timestamp_shift_ = newest_timestamp_ + ticks_in(pause, hz()) - first.timestamp;
}

void Splicer::follow_codec(const Packet& packet, const Stream& source) {
  if (source.codec == Codec::kUnknown) {
    if (packet.payload_type == payload_type_) codec_known_ = false;
    return;
  }
  codec_known_ = true;
  payload_type_ = packet.payload_type;
  // Another codec needs another description anyway, and may have a static payload type.
  if (source.codec != stream_.codec) stream_ = {stream_.ssrc, payload_type_, source.codec};
  stream_.profile_and_level = source.profile_and_level;
}

// A player would wait for the missing number as long as it waits for a repair, so later packets
// close up. It is too late for that once one of them has been played.
void Splicer::leave_out(const Packet& packet) {
  const int lead = lead_of(packet);
  if (packet.ssrc != ssrc_ || lead <= 0 || lead > kLongestDropout ||
      std::ranges::count(left_out_, packet.sequence) > 0) {
    return;
  }
  left_out_.push_back(packet.sequence);
  --sequence_shift_;
}

// A late packet does not close up for those that were left out after it.
uint16_t Splicer::renumbered(const Packet& packet) const {
  const auto is_later = [&](uint16_t other) { return steps_from(packet.sequence, other) > 0; };
  return packet.sequence + sequence_shift_ + std::ranges::count_if(left_out_, is_later);
}

int Splicer::lead_of(const Packet& packet) const {
  return steps_from(newest_sequence_, renumbered(packet));
}

}  // namespace lanternhall::rtp
