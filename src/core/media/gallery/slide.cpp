#include "core/media/gallery/slide.h"

#include <algorithm>

#include "core/media/uplink/room.h"

namespace lanternhall::media {
namespace {

constexpr Duration kStandsAfter = 150ms;
constexpr uint32_t kLeastKbps = 200;

}  // namespace

void Slide::keep(Time now, const MediaPacket& packet) {
  const bool opens = packet.keyframe && (!in_keyframe_ || now - last_ >= kStandsAfter);
  if (opens) clear();
  in_keyframe_ = packet.keyframe && !packet.ends_frame;
  last_ = now;
  if (packet.layered || (packets_.empty() && !opens)) return;
  bytes_ += packet.payload.size();
  if (bytes_ > kMaxSlideBytes || packets_.size() == kMaxSlidePackets) return clear();
  packets_.push_back(
      {{packet.payload.begin(), packet.payload.end()}, packet.keyframe, packet.ends_frame});
}

void Slide::clear() {
  packets_.clear();
  bytes_ = 0;
  next_.reset();
}

void Slide::begin_repeat(Time now) {
  if (next_ || packets_.empty() || now - last_ < kStandsAfter) return;
  next_ = 0;
  due_ = now;
}

void Slide::set_pace(uint32_t kbps) { kbps_ = std::max(kbps, kLeastKbps); }

void Slide::repeat_until(Time time, const Publish& publish) {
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
