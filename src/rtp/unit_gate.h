#pragma once

#include <functional>
#include <vector>

#include "rtp/packet.h"

namespace lanternhall::rtp {

// Holds an H.264 unit's fragments back until something follows them. A decoder that has had a torn
// unit also gets the next keyframe wrong, and can do nothing with a unit before its end anyway.
// A whole unit then goes out at once, so a player behind a socket needs a Pacer too.
class UnitGate {
 public:
  // For the player's own stream. What waits is dropped when `run` changes.
  void take(uint64_t run, bool is_h264, ByteView datagram,
            const std::function<void(ByteView)>& play);

 private:
  uint64_t run_ = 0;
  std::optional<uint16_t> newest_;
  uint16_t first_held_ = 0;
  std::vector<Bytes> held_;
};

}  // namespace lanternhall::rtp
