#pragma once

#include "core/flow/loss_model.h"
#include "core/flow/outflow.h"

namespace lanternhall::flow {

// Detects a buffer on the path to one contact that stays full. Its delay is so steady that it would
// be mistaken for part of the path, and its loss for random loss. Redundancy would then keep it
// full for ever.
class OverflowWatch {
 public:
  // `added_delay` is the round trip above the path's all-time minimum. `grew` says that some of it
  // has lately built up in the way that only a queue does.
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
