#include "core/media/gallery/slide.h"

#include <algorithm>
#include <utility>

#include "core/media/uplink/room.h"

namespace lanternhall::media {
namespace {

constexpr Duration kStandsAfter = 150ms;
// A frame counts as complete after this long, for an encoder that does not mark the ends of frames.
constexpr Duration kLongestFrame = 100ms;
constexpr uint32_t kLeastKbps = 200;

}  // namespace

void Slide::keep(const MediaPacket& packet, const Clearance::Arrival& arrival) {
  const Time now = context_.now;
  const bool opens = packet.keyframe && (!in_keyframe_ || now - last_ >= kStandsAfter);
  if (opens) {
    clear();
    sent_from_ = arrival.number;
  }
  in_keyframe_ = packet.keyframe && !packet.ends_frame;
  last_ = now;
  if (packet.layered || (packets_.empty() && !opens)) return;
  bytes_ += packet.payload.size();
  if (bytes_ > kMaxSlideBytes || packets_.size() == kMaxSlidePackets) return clear();
  const Time taken = std::min(packet.taken, now);
  const bool starts_frame = packets_.empty() || packets_.back().ends_frame ||
                            packets_.back().keyframe != packet.keyframe ||
                            (!packet.keyframe && taken - frame_began_ > kLongestFrame);
  if (starts_frame) frame_began_ = taken;
  if (!clearance_.add(now, taken, starts_frame, arrival)) return clear();
  packets_.push_back(
      {{packet.payload.begin(), packet.payload.end()}, packet.keyframe, packet.ends_frame});
}

void Slide::clear() {
  packets_.clear();
  bytes_ = 0;
  next_.reset();
  sent_from_.reset();
  clearance_ = {};
}

std::optional<Number> Slide::sift(const std::function<bool(ByteView)>& stays) {
  const size_t before = packets_.size();
  bytes_ = 0;
  next_.reset();
  for (Kept& kept : std::exchange(packets_, {})) {
    if (!stays(kept.payload)) continue;
    bytes_ += kept.payload.size();
    kept.keyframe = kept.keyframe || packets_.empty();
    packets_.push_back(std::move(kept));
  }
  if (packets_.size() < before) sent_from_.reset();
  return sent_from_;
}

void Slide::on_mute(std::optional<Epoch> informed_tree, Time ended) {
  if (!clearance_.on_mute(informed_tree, ended)) clear();
}

void Slide::begin_repeat() {
  if (next_ || packets_.empty() || context_.now - last_ < kStandsAfter) return;
  clearance_.on_shown();
  next_ = 0;
  due_ = context_.now;
}

void Slide::set_pace(uint32_t kbps) { kbps_ = std::max(kbps, kLeastKbps); }

void Slide::repeat_until(Time time, const Publish& publish) {
  if (!next_) return;
  if (!is_cleared()) return next_.reset();
  // Time spent in waiting is not made up for.
  if (*next_ == 0) due_ = context_.now;
  while (next_ && due_ <= time) {
    const size_t index = *next_;
    const Kept& kept = packets_[index];
    const bool last = index + 1 == packets_.size();
    next_ = last ? std::nullopt : std::optional(index + 1);
    const auto bits = static_cast<int64_t>(8 * (kept.payload.size() + kPacketOverheadBytes));
    due_ += Duration{1ms} * bits / kbps_;
    publish({.kind = MediaKind::kVideo,
             .keyframe = kept.keyframe,
             .ends_frame = kept.ends_frame,
             .payload = kept.payload,
             .track = VideoTrack::kScreen},
            index == 0, last);
  }
}

}  // namespace lanternhall::media
