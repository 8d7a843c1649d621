#pragma once

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Tells from one member's audio levels whether it talks. A click is too short to count.
class Speech {
 public:
  // True if this packet begins a turn.
  bool hear(Time now, uint8_t level) {
    if (!audible(level)) return false;
    const bool was_active = active(now);
    run_ = now - last_audible_ < kSyllableGap ? std::min(run_ + 1, kOnsetPackets) : 1;
    last_audible_ = now;
    if (run_ == kOnsetPackets) last_spoken_ = now;
    return !was_active && active(now);
  }
  bool active(Time now) const { return now - last_spoken_ < kBreath; }
  // It may only have paused.
  bool holds_floor(Time now) const { return now - last_spoken_ < kPause; }
  Time last_spoken() const { return last_spoken_; }

 private:
  static constexpr int kOnsetPackets = 3;
  static constexpr Duration kSyllableGap = 130ms;
  static constexpr Duration kBreath = 300ms;
  static constexpr Duration kPause = 1200ms;

  int run_ = 0;
  Time last_audible_ = kLongAgo;
  Time last_spoken_ = kLongAgo;
};

}  // namespace lanternhall::media
