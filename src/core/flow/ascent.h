#pragma once

#include "core/base/random.h"
#include "core/flow/throttle.h"
#include "core/flow/train.h"

namespace lanternhall::flow {

// Finds a bottleneck's rate from below, before media has to find it by overloading the link. It
// runs at the start, and after each cut of the rate. It sends a series of ever longer trains, until
// the link itself slows one down.
class Ascent {
 public:
  // `measured` is false while the throttle's rate is only a guess, which a train may lower too.
  Ascent(bool measured, uint32_t ceiling_kbps) : ceiling_kbps_(ceiling_kbps), measured_(measured) {}

  bool measured() const { return measured_; }
  Time last_cut() const { return cut_at_; }
  // The train to send now, if one is due. None is due while the rate is `enough_kbps` or more.
  std::optional<TrainShape> train_due(Time now, const Throttle& throttle,
                                      uint32_t enough_kbps) const;
  void on_train_sent(Time now, TrainShape shape, Duration round_trip, Random& random);
  // Returns whether the link slowed the train, which would otherwise have proved a higher rate.
  bool on_result(Time now, const TrainResult& result, Throttle& throttle, Random& random);
  void on_cut(Time now, uint32_t before_kbps, const Throttle& throttle, Random& random);
  // Other trains have shown that there is no more to find for now.
  void settle(Time now, Random& random);

 private:
  Duration pause_after_series(Time now, const TrainShape& shape, bool gained) const;

  uint32_t ceiling_kbps_;
  bool measured_;
  Time next_ = kLongAgo;
  std::optional<TrainShape> awaited_;
  uint32_t aim_kbps_ = 0;  // the rate that the next train of this series aims to prove
  Throttle::Rate floor_;   // the rate when the series began

  Time cut_at_ = kLongAgo;
  uint32_t cut_to_kbps_ = 0;
  uint32_t cut_from_kbps_ = 0;  // the rate before the last cut, or 0 once that has been regained
  // Trains overestimate the rate of a policer. Once that has happened, each series raises the rate
  // by at most this much.
  std::optional<double> step_kbps_;
};

}  // namespace lanternhall::flow
