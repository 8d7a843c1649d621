#pragma once

#include "core/base/random.h"
#include "core/flow/throttle.h"
#include "core/flow/train.h"

namespace lanternhall::flow {

// Finds a bottleneck's rate from below, before media has to: at the start, and after each cut. It
// sends ever longer trains, until one is slowed by the link itself.
class Ascent {
 public:
  // `measured` is false while the throttle's rate is only a guess, which a train may lower too.
  Ascent(bool measured, uint32_t ceiling_kbps) : ceiling_kbps_(ceiling_kbps), measured_(measured) {}

  bool measured() const { return measured_; }
  // The length of the train to send now, or 0. None is while the rate is `enough_kbps` or more.
  size_t train_due(Time now, const Throttle& throttle, uint32_t enough_kbps) const;
  void on_train_sent(Time now, size_t length, Duration round_trip, Random& random);
  void on_result(Time now, const TrainResult& result, Throttle& throttle, Random& random);
  void on_cut(Time now, uint32_t before_kbps, const Throttle& throttle, Random& random);
  // Trains have shown that there is no more to find for now.
  void settle(Time now, Random& random);

 private:
  uint32_t ceiling_kbps_;
  bool measured_;
  Time next_ = kLongAgo;
  size_t length_ = 0;        // of the train whose result is awaited
  uint32_t aim_kbps_ = 0;    // of the next train, within a series
  uint32_t floor_kbps_ = 0;  // the rate when the series began
  uint32_t floor_pace_kbps_ = 0;

  Time cut_at_ = kLongAgo;
  uint32_t cut_to_kbps_ = 0;
  uint32_t cut_from_kbps_ = 0;  // the most that has been lost, until it is regained
  // Trains overrate a policer, or a link that many share. After that has shown, they raise the rate
  // in steps.
  std::optional<double> step_;
};

}  // namespace lanternhall::flow
