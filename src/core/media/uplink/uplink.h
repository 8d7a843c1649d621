#pragma once

#include <cstdint>

#include "core/base/time.h"
#include "core/media/uplink/loss_trial.h"

namespace lanternhall::media {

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
  // The loss that shows while no queue stands, and so is not congestion.
  float calm_loss() const { return calm_loss_; }
  // What a redundant datagram costs: 1 on an idle uplink, and far more on a nearly full one.
  float scarcity() const { return scarcity_; }
  bool nearly_full() const { return nearly_full_; }
  Time last_saturated() const { return last_saturated_; }

  void charge(Time now, size_t wire_bytes) {
    const Duration length{wire_bytes * 8000 / std::min(pace_kbps_, trial_kbps_)};
    busy_until_ =
        std::clamp(busy_until_ + length, now + length, now + std::max(length, kLongestQueue));
    bytes_ += wire_bytes;
  }
  bool open(Time now) const { return busy_until_ - now < kLongestBurst; }
  // A queue stands that holding video back does not clear at once, as when audio alone is too much.
  bool overdrawn(Time now) const { return busy_until_ - now > kOverdraft; }
  Time reopens() const { return busy_until_ - kShortestQueue; }

  // Call a few times a second. True if it lowered the figure.
  bool review(Time now, const UplinkEvidence& evidence);
  // Whether a train at this rate would raise a pace that is already known.
  bool would_quicken(uint32_t kbps) const;
  void on_probe_result(uint32_t kbps);
  // Trains that nothing else held back found the link slower than claimed.
  void on_claim_refuted(uint32_t kbps);

 private:
  static constexpr Duration kLongestBurst = 20ms;
  static constexpr Duration kShortestQueue = 8ms;
  static constexpr Duration kOverdraft = 100ms;
  // Audio is never held back, and what it sends beyond this was dropped, so video need not wait.
  static constexpr Duration kLongestQueue = 1s;

  bool review_trial(Time now, const UplinkEvidence& evidence);
  void review_calm(const UplinkEvidence& evidence);
  bool beats_pace(double kbps) const;
  bool lower_to(double delivered_kbps);
  void cut(Time now, double delivered_kbps);

  uint32_t ceiling_kbps_;
  uint32_t kbps_;
  uint32_t pace_kbps_;
  uint32_t limit_kbps_;               // the claim, or what the link carried at the last cut
  uint32_t trial_kbps_ = UINT32_MAX;  // a slower pace, while loss is on trial
  bool measured_;
  Time busy_until_ = kLongAgo;

  size_t bytes_ = 0;
  Time last_review_ = kLongAgo;
  float calm_loss_ = 0;
  float scarcity_ = 1;
  bool nearly_full_ = false;
  Time last_saturated_ = kLongAgo;
  uint32_t saturated_reviews_ = 0;
  double saturated_kbps_ = 0;  // the most that one of those reviews delivered
  uint32_t congested_reviews_ = 0;
  UplinkEvidence best_;  // of those reviews, the one that delivered most
  Time settles_ = kLongAgo;
  LossTrial trial_;
};

}  // namespace lanternhall::media
