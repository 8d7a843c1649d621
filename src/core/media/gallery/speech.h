#pragma once

#include <utility>

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Groups one member's audio packets into turns of speaking. A click is too short to count as one.
class Turn {
 public:
  // Call this for every packet. Returns true if this one begins a turn. A packet does not say how
  // long it is, but a sound has lasted from one packet to the next if no quiet packet came between
  // them.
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
  // The member has spoken recently, and may only be pausing.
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
