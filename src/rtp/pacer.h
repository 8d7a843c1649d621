#pragma once

#include <deque>
#include <functional>

#include "core/base/time.h"
#include "core/base/wire.h"

namespace lanternhall::rtp {

// Spreads out packets that became due all at once, since a player's socket of the default size
// takes only about 90. Each packet that arrives lets one more out, so a stream that is faster than
// the pace is not slowed, and what waits behind a burst always catches up.
class Pacer {
 public:
  static constexpr int64_t kBurst = 64;
  static constexpr Duration kBetweenPackets = 500us;

  // For each packet that arrives, whether or not any becomes due with it.
  void on_arrival() { allowed_ = std::min(allowed_ + 1, kBurst); }
  void add(ByteView datagram) { waiting_.emplace_back(datagram.begin(), datagram.end()); }
  // Gives when to call it again, or kNever.
  Time release(Time now, const std::function<void(ByteView)>& play);

 private:
  std::deque<Bytes> waiting_;
  int64_t allowed_ = kBurst;
  Time counted_until_;
};

}  // namespace lanternhall::rtp
