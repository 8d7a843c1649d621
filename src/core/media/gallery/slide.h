#pragma once

#include <vector>

#include "core/base/time.h"
#include "core/boundary/media_packet.h"

namespace lanternhall::media {

// This peer's own screen, from its last keyframe on. An encoder may send nothing while the screen
// stands still, and may ignore requests, so a newcomer's picture has to come from here.
class Slide {
 public:
  void keep(Time now, const MediaPacket& packet) {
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
  void clear() {
    packets_.clear();
    bytes_ = 0;
  }
  // Calls `publish` with each packet, its place, and whether it is the last.
  // Does nothing while the screen moves, since the repeat would be long and soon out of date.
  void repeat(Time now, auto publish) const {
    if (now - last_ < kStandsAfter) return;
    for (const Kept& kept : packets_) {
      publish(MediaPacket{.kind = MediaKind::kVideo,
                          .keyframe = kept.keyframe,
                          .ends_frame = kept.ends_frame,
                          .payload = kept.payload,
                          .track = VideoTrack::kScreen},
              &kept - packets_.data(), &kept == &packets_.back());
    }
  }

 private:
  static constexpr Duration kStandsAfter = 150ms;

  struct Kept {
    Bytes payload;
    bool keyframe = false;
    bool ends_frame = false;
  };

  std::vector<Kept> packets_;
  size_t bytes_ = 0;
  bool in_keyframe_ = false;
  Time last_ = kLongAgo;
};

}  // namespace lanternhall::media
