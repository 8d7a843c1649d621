#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace lanternhall::media {

// What all hops' reports said since the last review.
struct UplinkEvidence {
  uint32_t reporting_hops = 0;
  uint32_t queueing_hops = 0;
  uint32_t arrived = 0;
  uint32_t lost = 0;
  bool saturated = false;  // datagrams waited for the pacer all the while

  // The uplink is the one link that all hops share.
  bool congested() const { return queueing_hops * 2 > reporting_hops; }
};

// This peer's estimate of its uplink, and the pacer that keeps the access queue short by it, so
// that datagrams wait here, in order of priority, and not in the modem.
class Uplink {
 public:
  explicit Uplink(uint32_t claimed_kbps);

  // The figure to plan children by, never above the claim.
  uint32_t kbps() const { return kbps_; }
  bool measured() const { return measured_; }
  // Whether a measurement could raise the figure.
  bool may_be_faster() const { return kbps_ < ceiling_kbps_ * 9 / 10; }

  void charge(Time now, size_t wire_bytes) {
    busy_until_ = std::max(busy_until_, now) + Duration{wire_bytes * 8000 / pace_kbps_};
    bytes_ += wire_bytes;
  }
  bool open(Time now) const { return busy_until_ - now < kLongestBurst; }
  Time reopens() const { return busy_until_ - kShortestQueue; }

  // Call a few times a second. True if it lowered the figure.
  bool review(Time now, const UplinkEvidence& evidence);
  void on_probe_result(uint32_t kbps);

 private:
  static constexpr Duration kLongestBurst = 20ms;
  static constexpr Duration kShortestQueue = 8ms;

  uint32_t ceiling_kbps_;
  uint32_t kbps_;
  uint32_t pace_kbps_;
  bool measured_;
  Time busy_until_ = kLongAgo;

  size_t bytes_ = 0;
  Time last_review_ = kLongAgo;
  float calm_loss_ = 0;  // while no queue stood: the loss that is not congestion
  uint32_t congested_reviews_ = 0;
  double carried_kbps_ = 0;  // the most, over those reviews
  Time settles_ = kLongAgo;
};

}  // namespace lanternhall::media
