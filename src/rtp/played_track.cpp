#include "rtp/played_track.h"

namespace lanternhall::rtp {
namespace {

constexpr size_t kMostWaiting = 512;
constexpr Duration kLongestPacket = 200ms;
// Two of the intervals at which players get reports (RFC 3550, section 6.4).
constexpr Duration kSenderFor = 2s;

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
    clock_hz_ = clock_hz(found.stream.codec, kind_ == MediaKind::kVideo);
    timed_ = now;
  }
  if (delivery.extensions != nullptr) note_extensions(*played, *delivery.extensions);
  play(spliced);
}

void PlayedTrack::note_extensions(const Packet& packet, const ExtensionIds& ids) {
  for_each_extension(packet, [&](uint8_t id, ByteView) {
    if (const auto known = ids.uris().find(id); known != ids.uris().end()) {
      extensions_.insert(*known);
    }
  });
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

Bytes PlayedTrack::report(Time now, std::string_view canonical_name) const {
  if (report_.packets == 0) return {};
  if (now - timed_ > kSenderFor) return build_receiver_report(report_.ssrc, canonical_name);
  // A report speaks of the moment when it is sent, not of the last packet.
  const Duration since = std::chrono::floor<std::chrono::milliseconds>(now - timed_);
  SenderReport current = report_;
  current.time += since;
  current.timestamp += ticks_in(since, clock_hz_);
  return build_sender_report(current, canonical_name);
}

}  // namespace lanternhall::rtp
