#include "rtp/played_track.h"

namespace lanternhall::rtp {
namespace {

constexpr size_t kMostWaiting = 512;
constexpr size_t kMostKept = 256;  // about what a player's socket takes at once
constexpr Duration kLongestPacket = 200ms;

}  // namespace

void PlayedTrack::take(Time now, const Delivery& delivery,
                       const std::function<void(ByteView)>& play) {
  const ByteView datagram = delivery.media.payload;
  const std::optional<Packet> packet = parse(datagram);
  if (!packet) return;
  const Inspector::Finding found = inspector_.inspect(now, *packet);
  if (!found.main) {
    if (waiting_.size() == kMostWaiting) waiting_.pop_front();
    waiting_.push_back({now, {datagram.begin(), datagram.end()}});
    return;
  }
  undecided_until_ = found.undecided ? now + kLongestPacket : kLongAgo;
  play_waiting(found.stream, play);
  const ByteView spliced = splicer_.splice(now, datagram, found.stream);
  const std::optional<Packet> played = parse(spliced);
  if (!played) return;
  report_.ssrc = played->ssrc;
  ++report_.packets;
  report_.payload_bytes += played->payload.size();
  if (delivery.captured) {
    report_.timestamp = played->timestamp;
    report_.time = *delivery.captured;
    timed_ = true;
  }
  if (delivery.media.track == VideoTrack::kScreen) keep(*played, spliced, delivery.media.keyframe);
  play(spliced);
}

void PlayedTrack::keep(const Packet& packet, ByteView datagram, bool keyframe) {
  const bool begins = keyframe && packet.timestamp != keyframe_timestamp_;
  if (begins) keyframe_timestamp_ = packet.timestamp;
  if (begins || picture_.size() == kMostKept) picture_.clear();
  if (begins || !picture_.empty()) picture_.emplace_back(datagram.begin(), datagram.end());
}

void PlayedTrack::play_waiting(const Stream& stream, const std::function<void(ByteView)>& play) {
  for (const Waiting& early : waiting_) {
    const Packet packet = parse(early.datagram).value_or(Packet{});
    if (packet.ssrc != stream.ssrc || packet.payload_type != stream.payload_type) continue;
    const ByteView spliced = splicer_.splice(early.arrived, early.datagram, stream);
    if (!spliced.empty()) play(spliced);
  }
  waiting_.clear();
}

Bytes PlayedTrack::report(std::string_view canonical_name) const {
  if (report_.packets == 0) return {};
  return timed_ ? build_sender_report(report_, canonical_name)
                : build_sign_of_life(report_.ssrc, canonical_name);
}

}  // namespace lanternhall::rtp
