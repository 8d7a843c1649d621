#pragma once

#include <utility>

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Joins one member's packets into turns. A click is too short to count.
class Turn {
 public:
  // Takes every packet, and is true if this one begins a turn. Nothing says how long a packet is,
  // but a sound has lasted from one to the next if no quiet one came between.
  bool hear(Time now, bool sounds) {
    const bool unbroken = std::exchange(sounding_, sounds);
    if (!sounds) return false;
    const bool was_active = active(now);
    const Duration gap = now - std::exchange(last_packet_, now);
    if (gap >= (unbroken ? kLongestPacket : kSyllableGap)) {
      run_ = kUsualPacket;
    } else {
      run_ = std::min(run_ + (unbroken ? std::max(gap, kUsualPacket) : kUsualPacket), kOnset);
    }
    if (run_ == kOnset) last_spoken_ = now;
    return !was_active && active(now);
  }
  bool active(Time now) const { return now - last_spoken_ < kBreath; }
  // It may only have paused.
  bool holds_floor(Time now) const { return now - last_spoken_ < kPause; }
  bool over(Time now) const { return now - last_packet_ >= kPause; }
  Time last_spoken() const { return last_spoken_; }

 private:
  static constexpr Duration kOnset = 60ms;
  static constexpr Duration kUsualPacket = 20ms;
  // ffmpeg sends G.711 as it reads it, up to half a second at a time.
  static constexpr Duration kLongestPacket = 600ms;
  static constexpr Duration kSyllableGap = 130ms;
  static constexpr Duration kBreath = 300ms;
  static constexpr Duration kPause = 1200ms;

  Duration run_{};
  bool sounding_ = false;
  Time last_packet_ = kLongAgo;
  Time last_spoken_ = kLongAgo;
};

// Whether one member talks, by the levels that its own peer has judged.
class Speech {
 public:
  // True if this packet begins a turn.
  bool hear(Time now, uint8_t level) {
    const bool voice_begins = voice_.hear(now, is_voice(level));
    return talk_.hear(now, is_talk(level)) || voice_begins;
  }
  bool active(Time now) const { return talk_.active(now); }
  const Turn& talk() const { return talk_; }
  const Turn& voice() const { return voice_; }

 private:
  Turn talk_;
  Turn voice_;
};

}  // namespace lanternhall::media
