#pragma once

#include "core/flow/rate_meter.h"
#include "core/flow/soak.h"
#include "core/flow/throttle.h"

namespace lanternhall::flow {

// The part of an uplink's rate on which children and the root's role may rely, since those cannot
// be given up without anyone noticing. A train proves a rate only if the link has slowed it. A
// train that goes faster than home links do may only have used a shaper's token bucket, and then
// only the rate that has been sustained counts.
class Footing {
 public:
  // A link that passes a train at once is seldom sold with a lower rate than this.
  static constexpr uint32_t kModestKbps = 5000;

  explicit Footing(bool claimed);

  uint32_t kbps() const { return kbps_; }

  // `rate_kbps` is the throttle's, with this train taken into account.
  void on_train(const TrainResult& result, bool slowed, uint32_t rate_kbps);
  void on_delivered(Time now, size_t bytes);
  // A check has confirmed this rate, and has found no bucket that a train can empty.
  void on_claim_confirmed(uint32_t kbps);
  // After a collapse, a check passed too fast to prove anything, so only a soak can.
  void on_claim_outran(uint32_t kbps) { outran_at_kbps_ = std::max(outran_at_kbps_, kbps); }
  void on_collapse(uint32_t kbps);
  void on_soak(Time now, const Soak::Finding& finding);

  // Whether a soak could prove a higher rate than is known. A soak that is likely to empty a bucket
  // again waits until the peer is idle, when nobody would notice it.
  bool wants_soak(Time now, const Throttle& throttle, uint32_t enough_kbps) const;
  uint32_t train_kbps() const { return outran_at_kbps_; }
  // The rate behind the bucket, if one has been found.
  uint32_t ceiling_kbps() const { return emptied_ ? kbps_ : UINT32_MAX; }

 private:
  bool claimed_;
  uint32_t kbps_;
  uint32_t outran_at_kbps_ = 0;  // the fastest train's rate, once the longest has passed unslowed
  uint32_t collapsed_at_kbps_ = UINT32_MAX;
  uint32_t proved_kbps_ = 0;  // by a soak, until two collapses alike put it in doubt
  uint32_t last_collapse_kbps_ = 0;
  bool emptied_ = false;
  int soaks_ = 0;
  Time next_soak_ = kLongAgo;
  RateMeter delivered_;
  Time delivered_at_ = kLongAgo;
};

}  // namespace lanternhall::flow
