#include "rtp/kept_picture.h"

#include <algorithm>
#include <utility>

#include "rtp/splicer.h"

namespace lanternhall::rtp {
namespace {

// Header extensions may have grown on the way.
constexpr size_t kMostBytes = 2 * kMaxSlideBytes;
constexpr Duration kLatestRepair = 1s;
constexpr Duration kPlayerWaits = 400ms;
// Also enough for a Splicer not to take the replay for late packets.
constexpr Duration kStandsAfter = 300ms;
// The largest slide takes about a second, and a player's socket holds a fifth of that.
constexpr Duration kBatchInterval = 8ms;
constexpr size_t kBatchBytes = 4000;
constexpr size_t kBatchPackets = 16;
constexpr uint32_t kShortestFrame = ticks_in(kBatchInterval / kBatchPackets, kVideoClockHz);
// Of frames that come in a rush, a browser shows whichever it likes. So the last one comes apart.
constexpr Duration kLastFrameAfter = 100ms;

}  // namespace

KeptPicture::Fate KeptPicture::take(Time now, const Packet& packet, const Inspector::Finding& found,
                                    const Delivery& delivery) {
  heard_ = now;
  if (precedes_keyframe(now, packet)) return cursor_ ? Fate::kQueued : Fate::kPlay;
  if (found.keyframe && !found.awaits_slice &&
      (!keyframe_ || packet.timestamp != keyframe_->timestamp)) {
    begin_picture(now, packet);
  }
  return keep(now, packet, found.awaits_slice, delivery);
}

void KeptPicture::mend(Time now, const Packet& packet, const Delivery& delivery) {
  if (!keyframe_ || kept_.empty() || steps_from(kept_.front().sequence, packet.sequence) < 0)
    return;
  const size_t before = kept_.size();
  keep(now, packet, false, delivery);
  if (kept_.size() == before) return;
  heard_ = now;
  if (cursor_ != 0U) wanted_ = true;  // players could not decode it when they had it
}

bool KeptPicture::precedes_keyframe(Time now, const Packet& packet) const {
  if (!keyframe_ || kept_.empty() || packet.timestamp == keyframe_->timestamp) return false;
  const int lead = steps_from(kept_.front().sequence, packet.sequence);
  return lead < 0 && lead > -kLongestDropout && now - keyframe_->arrived < kLatestRepair;
}

// Later frames may have overtaken the keyframe, and its parameter sets came before it was known.
void KeptPicture::begin_picture(Time now, const Packet& keyframe) {
  uint16_t first = keyframe.sequence;
  for (auto old = kept_.rbegin(); old != kept_.rend(); ++old) {
    if (old->awaited_slice && steps_from(old->sequence, first) == 1) first = old->sequence;
  }
  std::erase_if(kept_, [&](const Kept& old) {
    const int lead = steps_from(first, old.sequence);
    const bool earlier = lead < 0 && old.timestamp != keyframe.timestamp;
    return earlier || old.sequence == keyframe.sequence || std::abs(lead) > kLongestDropout ||
           now - old.arrived > kLatestRepair;
  });
  bytes_ = 0;
  for (const Kept& one : kept_) bytes_ += one.datagram.size();
  keyframe_ = newest_ = {keyframe.timestamp, now};
  too_large_ = false;
  wanted_ = false;
  // What is left may have been queued, and must still be played.
  cursor_ = cursor_ && !kept_.empty() ? std::optional<size_t>(0) : std::nullopt;
}

KeptPicture::Fate KeptPicture::keep(Time now, const Packet& packet, bool awaits_slice,
                                    const Delivery& delivery) {
  const ByteView datagram = delivery.media.payload;
  const auto place = std::ranges::lower_bound(
      kept_, 0, {}, [&](const Kept& one) { return steps_from(packet.sequence, one.sequence); });
  if (place != kept_.end() && place->sequence == packet.sequence) return Fate::kPlay;
  if (kept_.size() == kMaxSlidePackets || bytes_ + datagram.size() > kMostBytes) {
    too_large_ = true;
    kept_.clear();
    bytes_ = 0;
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
  const bool fills_hole = place != kept_.end();
  Delivery labels{.media = delivery.media};
  labels.media.payload = {};
  bytes_ += datagram.size();
  kept_.insert(place, {now,
                       packet.sequence,
                       packet.timestamp,
                       awaits_slice,
                       labels,
                       {datagram.begin(), datagram.end()}});
  if (delivery.media.repeat && cursor_.value_or(0) == 0 && needs_order(fills_hole)) {
    insist_on_replay(now);
  }
  return cursor_ ? Fate::kQueued : Fate::kPlay;
}

// A Splicer begins a run at each slide that comes long before its time, and then has no place for
// a repair to an earlier one. So a repeat of such slides that lost a packet waits for its repairs.
bool KeptPicture::needs_order(bool was_repaired) const {
  const Kept& first = kept_.front();
  const Kept& last = kept_.back();
  const bool has_hole =
      std::cmp_greater_equal(steps_from(first.sequence, last.sequence), kept_.size());
  return (was_repaired || has_hole) &&
         time_from(first.timestamp, last.timestamp, kVideoClockHz) > Splicer::kLongestSlip;
}

void KeptPicture::insist_on_replay(Time now) {
  if (!keyframe_ || too_large_) return;
  wanted_ = false;
  cursor_ = 0;
  next_batch_ = now + kStandsAfter;
}

bool KeptPicture::drop_replay() {
  const bool under_way = std::exchange(cursor_, std::nullopt).has_value();
  return std::exchange(wanted_, false) || under_way;
}

Time KeptPicture::deadline() const {
  if (cursor_) return next_batch_;
  if (!wanted_ || !keyframe_ || too_large_) return kNever;
  return std::max(heard_, replayed_) + kStandsAfter;
}

void KeptPicture::replay_due(Time now, const Play& play) {
  if (now < deadline()) return;
  if (!cursor_) wanted_ = false;
  replayed_ = now;
  next_batch_ = now + kBatchInterval;
  size_t index = cursor_.value_or(0);
  const size_t end = std::min(index + kBatchPackets, kept_.size());
  const auto opens_last_frame = [&](size_t place) {
    return place < kept_.size() && kept_[place].timestamp == kept_.back().timestamp &&
           kept_[place - 1].timestamp != kept_.back().timestamp;
  };
  for (size_t bytes = 0; index < end && bytes < kBatchBytes;) {
    Bytes datagram = kept_[index].datagram;
    Packet header = parse(datagram).value_or(Packet{});
    header.timestamp = stamp(now, index);
    rewrite_header(datagram, header);
    Delivery again = kept_[index].labels;
    again.media.payload = datagram;
    bytes += datagram.size();
    play(again);
    if (opens_last_frame(++index) && now - heard_ > kLastFrameAfter) {
      next_batch_ = now + kLastFrameAfter;
      break;
    }
  }
  cursor_ = index < kept_.size() ? std::optional(index) : std::nullopt;
}

uint32_t KeptPicture::stamp(Time now, size_t index) {
  const uint32_t present = newest_.timestamp + ticks_in(now - newest_.arrived, kVideoClockHz);
  if (index == 0) return stamp_ = present;
  if (kept_[index].timestamp == kept_[index - 1].timestamp) return stamp_;
  stamp_ += kShortestFrame;
  if (time_from(stamp_, present, kVideoClockHz) > Duration{}) stamp_ = present;
  return stamp_;
}

}  // namespace lanternhall::rtp
