#pragma once

#include <optional>

#include "core/base/time.h"

namespace lanternhall::flow {

// Every path is taken to carry IP packets of this size, and no larger until it has proved that.
inline constexpr size_t kLeastMtu = 1200;
inline constexpr size_t kIpv4AndUdpBytes = 28;
inline constexpr size_t kIpv6AndUdpBytes = 48;

// The largest IP packet that reaches one contact (RFC 8899). Routers drop larger ones silently. So
// the limit rises only when feedback reports confirm a larger size, and falls back as soon as they
// stop confirming it.
class SizeLimit {
 public:
  size_t bytes() const { return proven_; }

  // The size of a probe to send, if one is due.
  std::optional<size_t> take_probe(Time now);
  void on_sent(Time now, size_t size) {
    if (size <= kLeastMtu || size > proven_) return;
    awaited_ = std::max(awaited_, static_cast<uint16_t>(size));
    awaited_since_ = std::min(awaited_since_, now);
  }
  void on_feedback(Time now, size_t largest, Duration round_trip);

 private:
  uint16_t proven_ = kLeastMtu;
  uint16_t probed_ = 0;
  uint16_t awaited_ = 0;
  uint8_t failed_probes_ = 0;
  Time awaited_since_ = kNever;
  Time next_probe_ = kLongAgo;
};

}  // namespace lanternhall::flow
