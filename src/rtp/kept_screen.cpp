#include "rtp/kept_screen.h"

#include <algorithm>

namespace lanternhall::rtp {
namespace {

// Header extensions may have grown on the way.
constexpr size_t kMostBytes = 2 * kMaxSlideBytes;
constexpr Duration kShortestRestart = 100ms;
constexpr Duration kLatestRepair = 1s;
constexpr Duration kPlayerWaits = 400ms;
// Also enough for a Splicer not to take the replay for late packets.
constexpr Duration kStandsAfter = 300ms;
// The largest slide takes about a second, and a player's socket holds a fifth of that.
constexpr Duration kBatchInterval = 8ms;
constexpr size_t kBatchBytes = 4000;
constexpr size_t kBatchPackets = 16;
constexpr uint32_t kShortestFrame = ticks_in(kBatchInterval / kBatchPackets, kVideoClockHz);

}  // namespace

KeptScreen::Fate KeptScreen::take(Time now, const Delivery& delivery) {
  const std::optional<Packet> packet = parse(delivery.media.payload);
  if (!packet) return Fate::kPlay;
  const bool keyframe = delivery.media.keyframe;
  if (packet->ssrc != ssrc_) {
    // A second stream beside the screen's own is none of its picture.
    if (!kept_.empty() && (!keyframe || now - heard_ < kShortestRestart)) return Fate::kPlay;
    clear();
    ssrc_ = packet->ssrc;
  }
  heard_ = now;
  if (precedes_keyframe(now, *packet)) return cursor_ ? Fate::kQueued : Fate::kPlay;
  if (keyframe && (!keyframe_ || packet->timestamp != keyframe_->timestamp)) {
    begin_picture(now, *packet);
  }
  return keep(now, *packet, delivery);
}

bool KeptScreen::precedes_keyframe(Time now, const Packet& packet) const {
  if (!keyframe_ || kept_.empty() || packet.timestamp == keyframe_->timestamp) return false;
  const int lead = steps_from(kept_.front().sequence, packet.sequence);
  return lead < 0 && lead > -kLongestDropout && now - keyframe_->arrived < kLatestRepair;
}

// Later frames may have overtaken the keyframe.
void KeptScreen::begin_picture(Time now, const Packet& keyframe) {
  std::erase_if(kept_, [&](const Kept& old) {
    const int lead = steps_from(keyframe.sequence, old.sequence);
    return lead <= 0 || lead > kLongestDropout || now - old.arrived > kLatestRepair;
  });
  bytes_ = 0;
  for (const Kept& one : kept_) bytes_ += one.datagram.size();
  keyframe_ = newest_ = {keyframe.timestamp, now};
  too_large_ = false;
  wanted_ = false;
  cursor_.reset();
}

KeptScreen::Fate KeptScreen::keep(Time now, const Packet& packet, const Delivery& delivery) {
  const ByteView datagram = delivery.media.payload;
  const auto place = std::ranges::lower_bound(
      kept_, 0, {}, [&](const Kept& one) { return steps_from(packet.sequence, one.sequence); });
  if (place != kept_.end() && place->sequence == packet.sequence) return Fate::kPlay;
  if (too_large_ || kept_.size() == kMaxSlidePackets || bytes_ + datagram.size() > kMostBytes) {
    too_large_ = true;
    cursor_.reset();
    return Fate::kPlay;
  }
  if (place == kept_.end()) {
    newest_ = {packet.timestamp, now};
  } else if (cursor_ && place < kept_.begin() + static_cast<ptrdiff_t>(*cursor_)) {
    cursor_.reset();
    wanted_ = true;
  } else if (delivery.media.repeat && now - place->arrived > kPlayerWaits) {
    wanted_ = true;  // players have gone on without it
  }
  Delivery labels{.media = delivery.media, .extensions = delivery.extensions};
  labels.media.payload = {};
  bytes_ += datagram.size();
  kept_.insert(
      place, {now, packet.sequence, packet.timestamp, labels, {datagram.begin(), datagram.end()}});
  return cursor_ ? Fate::kQueued : Fate::kPlay;
}

void KeptScreen::clear() {
  kept_.clear();
  bytes_ = 0;
  keyframe_.reset();
  too_large_ = false;
  cursor_.reset();
}

Time KeptScreen::deadline() const {
  if (cursor_) return replayed_ + kBatchInterval;
  if (!wanted_ || !keyframe_ || too_large_) return kNever;
  return std::max(heard_, replayed_) + kStandsAfter;
}

void KeptScreen::replay_due(Time now, const std::function<void(const Delivery&)>& play) {
  if (now < deadline()) return;
  if (!cursor_) wanted_ = false;
  replayed_ = now;
  size_t index = cursor_.value_or(0);
  const size_t end = std::min(index + kBatchPackets, kept_.size());
  for (size_t bytes = 0; index < end && bytes < kBatchBytes; ++index) {
    Bytes datagram = kept_[index].datagram;
    Packet header = parse(datagram).value_or(Packet{});
    header.timestamp = stamp(now, index);
    rewrite_header(datagram, header);
    Delivery again = kept_[index].labels;
    again.media.payload = datagram;
    bytes += datagram.size();
    play(again);
  }
  cursor_ = index < kept_.size() ? std::optional(index) : std::nullopt;
}

uint32_t KeptScreen::stamp(Time now, size_t index) {
  const uint32_t present = newest_.timestamp + ticks_in(now - newest_.arrived, kVideoClockHz);
  if (index == 0) return stamp_ = present;
  if (kept_[index].timestamp == kept_[index - 1].timestamp) return stamp_;
  stamp_ += kShortestFrame;
  if (time_from(stamp_, present, kVideoClockHz) > Duration{}) stamp_ = present;
  return stamp_;
}

}  // namespace lanternhall::rtp
