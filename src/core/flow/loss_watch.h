#pragma once

#include "core/flow/evidence.h"

namespace lanternhall::flow {

// Learns how much loss is random, and detects when there is more than that. Loss is the only sign
// that a short queue is overflowing.
class LossWatch {
 public:
  void count(Time now, const Evidence& evidence);
  // If loss has been unexplained for long enough to start a trial, returns the share of it that is
  // expected to continue regardless.
  std::optional<float> suspect(Time now, const Evidence& evidence);
  // The outcomes of datagrams sent at a trial's pace.
  void count_on_trial(const Outcomes& outcomes) { outcomes.add_to(on_trial_); }
  float lost_on_trial() const { return on_trial_.outcomes > 0 ? on_trial_.share() : 1; }
  // Whether the trial's pace ended the loss. If it did not, that much loss starts no further trial.
  bool ended_by_trial(float expected);
  void start_afresh();

  float recent() const { return recent_.share(); }
  float random() const { return random_; }
  bool unusual() const { return recent() >= random_ + kSuspectLoss; }
  bool under_suspicion() const { return suspect_since_ != kNever; }
  // The mean rate delivered while under suspicion. A single review's figure can be off by a tenth.
  double delivered_kbps() const { return delivered_kbps_; }
  // Most datagrams have been lost for a second.
  bool flooded(Time now) const;
  // Most datagrams have been lost in several reviews in a row, either behind a queue or on a link
  // that usually loses little.
  bool pouring() const;

 private:
  LossTally recent_;
  LossTally suspected_;
  LossTally on_trial_;
  // There was a queue at some time during this suspicion. A short queue empties between two frames.
  bool behind_a_queue_ = false;
  bool lossy_ = false;  // with no queue, and so perhaps in bursts
  Time suspect_since_ = kNever;
  Time flooded_since_ = kNever;
  double delivered_kbps_ = 0;
  uint32_t heavy_reviews_ = 0;
  uint32_t reviews_ = 0;
  float random_ = 0;
  float acquitted_ = 0;  // the loss that continued through the last trial
};

}  // namespace lanternhall::flow
