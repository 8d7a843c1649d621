#pragma once

#include "core/flow/loss_model.h"
#include "core/flow/outflow.h"

namespace lanternhall::flow {

// Finds a buffer on the way to one contact that stays full. Its delay stands so still that it comes
// to pass for part of the path, and its loss for random, and redundancy would then keep it full.
class OverflowWatch {
 public:
  // `added_delay` is the round trip above the least that the path has ever shown. `grew` if some of
  // that has lately come as only a queue's does.
  void review(Time now, const Outcomes& outcomes, Duration added_delay, bool grew);
  bool overflowing(Time now) const { return now < until_; }

 private:
  LossTally recent_;
  LossTally heavy_;
  Time heavy_since_ = kNever;
  bool queued_ = false;
  Time until_ = kLongAgo;
};

}  // namespace lanternhall::flow
