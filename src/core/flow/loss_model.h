#pragma once

#include <algorithm>
#include <cstdint>

namespace lanternhall::flow {

// A count of outcomes and of the losses among them, in which the older ones may fade.
struct LossTally {
  float outcomes = 0;
  float lost = 0;  // can be negative for a moment, when stragglers come

  void add(float more_outcomes, float more_lost, float kept = 1) {
    outcomes = outcomes * kept + more_outcomes;
    lost = lost * kept + more_lost;
  }
  float share() const { return outcomes > 0 ? std::max(lost, 0.F) / outcomes : 0; }
  // As if there had also been `weight` outcomes with a share of `prior`.
  float share(float prior, float weight) const {
    return LossTally{outcomes + weight, lost + prior * weight}.share();
  }
};

// Models the loss in one direction: how many datagrams or packets are lost, and whether singly or
// in bursts.
class LossModel {
 public:
  // `scattered` is what scattered() starts from.
  explicit LossModel(float scattered = 0) : scattered_(scattered) {}

  // For a sender, which learns each fate in turn.
  void on_outcome(bool lost);
  // For a receiver. `advance` is how far an arrival moved the newest number. 0 fills an earlier
  // gap.
  void on_arrival(uint64_t advance);

  // With few outcomes to go by, the answer stays near `prior`.
  float share(float prior) const;
  // The share of loss that redundancy sent back to back can repair, so a long burst counts only as
  // a short one. It rises quickly when loss sets in, and is exactly 0 on a path with no loss.
  float scattered() const { return scattered_; }
  // Much of the loss comes in short outages.
  bool bursty() const;

 private:
  LossTally all_;
  float scattered_;
  float recent_ = 0;
  float in_outages_ = 0;
  uint16_t outcomes_ = 0;
  uint16_t lost_in_a_row_ = 0;
};

}  // namespace lanternhall::flow
