#include "rtp/played_track.h"

#include <algorithm>

namespace lanternhall::rtp {
namespace {

constexpr size_t kMostWaiting = 512;
constexpr Duration kLongestPacket = 500ms;  // Opus at rest sends one every 400 ms
// Two of the intervals at which players get reports (RFC 3550, section 6.4).
constexpr Duration kSenderFor = 2s;

}  // namespace

void PlayedTrack::take(Time now, const Delivery& delivery,
                       const std::function<void(ByteView)>& play) {
  const ByteView datagram = delivery.media.payload;
  const std::optional<Packet> packet = parse(datagram);
  if (!packet) return;
  const Inspector::Finding found = inspector_.inspect(now, *packet);
  if (!found.main) return hold(now, *packet, datagram);
  undecided_until_ = found.undecided ? now + kLongestPacket : kLongAgo;
  if (splicer_.awaits_pace(now, *packet) || awaits_beginning(now, *packet, found.stream.codec)) {
    return hold(now, *packet, datagram);
  }
  bool played = false;
  for (const Waiting& early : take_waiting(now, *packet)) {
    if (!played && steps_from(packet->sequence, early.header.sequence) > 0) {
      play_one(now, delivery, found.stream, play);
      played = true;
    }
    if (early.header.payload_type != packet->payload_type) {
      splicer_.leave_out(early.header);
    } else {
      const ByteView spliced = splicer_.splice(early.arrived, early.datagram, found.stream);
      units_.take(splicer_.runs_ended(), found.stream.codec == Codec::kH264, spliced, play);
    }
  }
  if (!played) play_one(now, delivery, found.stream, play);
}

void PlayedTrack::play_one(Time now, const Delivery& delivery, const Stream& stream,
                           const std::function<void(ByteView)>& play) {
  const ByteView spliced = splicer_.splice(now, delivery.media.payload, stream);
  const std::optional<Packet> played = parse(spliced);
  if (!played) return;
  report_.ssrc = played->ssrc;
  ++report_.packets;
  report_.payload_bytes += played->payload.size();
  if (delivery.captured) {
    report_.timestamp = played->timestamp;
    report_.time = *delivery.captured;
    clock_hz_ = clock_hz(stream.codec, kind_ == MediaKind::kVideo);
    timed_ = now;
  }
  if (delivery.extensions != nullptr) note_extensions(*played, *delivery.extensions);
  units_.take(splicer_.runs_ended(), stream.codec == Codec::kH264, spliced, play);
}

void PlayedTrack::note_extensions(const Packet& packet, const ExtensionIds& ids) {
  for_each_extension(packet, [&](uint8_t id, ByteView) {
    if (const auto known = ids.uris().find(id); known != ids.uris().end()) {
      extensions_.insert(*known);
    }
  });
}

void PlayedTrack::hold(Time now, const Packet& packet, ByteView datagram) {
  if (waiting_.size() == kMostWaiting) waiting_.pop_front();
  waiting_.push_back({now, packet, {datagram.begin(), datagram.end()}});
  waiting_.back().header.payload = {};
}

bool PlayedTrack::awaits_beginning(Time now, const Packet& packet, Codec codec) const {
  if (!splicer_.lacks_beginning(now, packet, codec) || waiting_.size() == kMostWaiting)
    return false;
  return std::ranges::all_of(waiting_, [&](const Waiting& one) {
    return one.header.ssrc != packet.ssrc ||
           (now - one.arrived < Splicer::kLongestRepair &&
            splicer_.lacks_beginning(now, parse(one.datagram).value_or(Packet{}), codec));
  });
}

// Those of this packet's run, in order. If video goes on with the old run, the rest were strays.
std::vector<PlayedTrack::Waiting> PlayedTrack::take_waiting(Time now, const Packet& packet) {
  std::vector<Waiting> run;
  const auto place = [&](const Waiting& one) {
    return steps_from(packet.sequence, one.header.sequence);
  };
  if (!waiting_.empty() && (kind_ == MediaKind::kAudio || !splicer_.continues_run(now, packet))) {
    for (Waiting& one : waiting_) {
      if (one.header.ssrc == packet.ssrc && std::abs(place(one)) <= kLongestDropout &&
          !is_replayed(one.header, packet))
        run.push_back(std::move(one));
    }
  }
  waiting_.clear();
  std::ranges::sort(run, {}, place);
  return run;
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
