#pragma once

#include <functional>

#include "rtp/receiver.h"

namespace lanternhall::rtp {

// Another member's screen as it has arrived, from its last keyframe on. A screen that stands still
// sends nothing, so this is where a player that opens late gets its picture.
//
// A replay keeps the packets' numbers, so that live ones follow on. Its frames are stamped with the
// present, so that a player shows the last one at once.
class KeptScreen {
 public:
  enum class Fate : uint8_t {
    kPlay,
    kQueued,  // behind a replay that is under way
  };

  Fate take(Time now, const Delivery& delivery);
  // It begins once the screen stands still, unless a keyframe comes first.
  void want_replay() { wanted_ = true; }
  void replay_due(Time now, const std::function<void(const Delivery&)>& play);
  Time deadline() const;

 private:
  struct Kept {
    Time arrived;
    uint16_t sequence = 0;
    uint32_t timestamp = 0;
    Delivery labels;
    Bytes datagram;
  };
  struct Instant {
    uint32_t timestamp = 0;
    Time arrived = kLongAgo;
  };

  bool precedes_keyframe(Time now, const Packet& packet) const;
  void begin_picture(Time now, const Packet& keyframe);
  Fate keep(Time now, const Packet& packet, const Delivery& delivery);
  void clear();
  uint32_t stamp(Time now, size_t index);

  std::vector<Kept> kept_;  // by sequence number
  size_t bytes_ = 0;
  bool too_large_ = false;  // to keep, until the next keyframe
  uint32_t ssrc_ = 0;
  std::optional<Instant> keyframe_;
  Instant newest_;
  Time heard_ = kLongAgo;

  bool wanted_ = false;
  std::optional<size_t> cursor_;  // of the replay
  Time replayed_ = kLongAgo;
  uint32_t stamp_ = 0;
};

}  // namespace lanternhall::rtp
