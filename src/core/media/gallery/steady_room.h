#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "core/base/time.h"

namespace lanternhall::media {

// Smooths the rate that an encoder is advised to use. Near a link's limit the estimate wavers, and
// an encoder that followed every rise would overload the link. So as in CUBIC (RFC 9438), the
// advice falls at once, grows slowly near the rate that was last tight, and grows quickly beyond
// it. A rise that has to be taken back makes the next one slower.
class SteadyRoom {
 public:
  uint32_t update(Time now, uint32_t room_kbps, uint32_t taken_kbps) {
    const double most_kbps =
        tight_kbps_ * (1 + std::pow(to_ms(now - tight_at_) / to_ms(doubles_in_), 3));
    if (2. * taken_kbps > room_kbps && room_kbps > 0) {
      if (room_kbps < last_kbps_ * kFall) note_fall(now);
      if (room_kbps <= most_kbps) {
        tight_kbps_ = room_kbps;
        tight_at_ = now;
      }
    }
    last_kbps_ = room_kbps;
    return static_cast<uint32_t>(std::min<double>(room_kbps, most_kbps));
  }

 private:
  static constexpr Duration kQuickest = 5s;
  static constexpr Duration kSlowest = 20s;
  static constexpr Duration kOneFall = 1s;
  static constexpr double kFall = 0.8;

  void note_fall(Time now) {
    const Duration since = now - std::exchange(fell_at_, now);
    if (since < kOneFall) return;
    doubles_in_ = since < 2 * kSlowest ? std::min(2 * doubles_in_, kSlowest) : kQuickest;
  }

  uint32_t last_kbps_ = 0;
  uint32_t tight_kbps_ = UINT32_MAX;
  Time tight_at_ = kLongAgo;
  Time fell_at_ = kLongAgo;
  Duration doubles_in_ = kQuickest;
};

}  // namespace lanternhall::media
