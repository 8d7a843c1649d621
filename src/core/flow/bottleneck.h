#pragma once

#include "core/flow/ascent.h"
#include "core/flow/footing.h"

namespace lanternhall::flow {

// This peer's uplink. Its rate falls by the throttle, and rises by trains.
struct Bottleneck {
  Throttle throttle;
  Ascent ascent;
  Footing footing;
  // When a soak last sent padding; the soak judges any queue that it causes.
  Time padded_at = kLongAgo;

  // The rate by which to plan children.
  uint32_t room_kbps() const { return std::min(throttle.room_kbps(), footing.kbps()); }
  void review(Time now, const Evidence& evidence, Random& random);
  void on_train(Time now, const TrainResult& result, Random& random);
  bool soak_due(Time now, uint32_t enough_kbps) const;
  void on_soak(Time now, const Soak::Finding& finding);
};

// `claimed_kbps` is 0 if the user has stated no rate.
Bottleneck make_uplink(uint32_t claimed_kbps);

}  // namespace lanternhall::flow
