#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

namespace lanternhall::endpoint {

// Finds how late to play a stream so that nearly all of it has arrived. A transit is a packet's
// arrival on the listener's clock minus its timestamp on the sender's, so only the differences
// between transits mean anything.
class DelayEstimator {
 public:
  struct Options {
    size_t window = 0;      // how many transits count
    double late_share = 0;  // of them
    int64_t least = 0;      // this and the next are beyond the quickest recent transit
    int64_t most = 0;
  };

  explicit DelayEstimator(const Options& options) : options_(options) {}

  void add(int64_t transit);
  // On the scale of the transits.
  int64_t target() const { return target_; }

 private:
  Options options_;
  std::deque<int64_t> transits_;
  std::vector<int64_t> in_reach_;
  int64_t target_ = 0;
};

}  // namespace lanternhall::endpoint
