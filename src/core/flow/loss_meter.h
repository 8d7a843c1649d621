#pragma once

#include <algorithm>
#include <cstdint>

namespace lanternhall::flow {

// The share of recent datagrams that never arrived, from the gaps in their numbers.
class LossMeter {
 public:
  // `advance` is how far a datagram moved the newest number. 0 fills a gap counted earlier.
  void record(uint64_t advance) {
    const auto step = static_cast<float>(std::min(advance, kLongestGap));
    const float kept = 1 - step / kMemory;
    lost_ = std::max(0.0F, lost_ * kept + step - 1);
    expected_ = expected_ * kept + step;
  }

  // With few datagrams to go by, the answer stays near `prior`.
  float share(float prior) const {
    return (lost_ + prior * kPriorWeight) / (expected_ + kPriorWeight);
  }

 private:
  static constexpr float kMemory = 256;
  static constexpr float kPriorWeight = 16;
  // A longer gap is an outage, and says little about the datagrams to come.
  static constexpr uint64_t kLongestGap = 12;

  float lost_ = 0;
  float expected_ = 0;
};

}  // namespace lanternhall::flow
