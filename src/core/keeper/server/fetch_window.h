#pragma once

#include <algorithm>
#include <optional>

#include "core/base/time.h"

namespace lanternhall::keeper {

// How many fetches may wait for a partner's answer. They share that partner's queue, disk and link
// with its live calls, so the window follows the delay, as LEDBAT's does. It grows while answers
// come about as fast as they ever have, and shrinks once they queue. Every shard sees the same
// queue, so the bound on the delay holds for the whole server. One fetch is always allowed.
class FetchWindow {
 public:
  size_t size() const { return size_; }
  // After this long, a fetch counts as lost.
  Duration patience() const { return quickest_.value_or(Duration{}) + slack_; }

  // Only for a fetch that was sent once, since an answer does not say which repeat it is for.
  void on_answer(Duration took) {
    quickest_ = std::min(quickest_.value_or(took), took);
    slack_ = kLeastSlack;
    took > *quickest_ + kMostQueueing ? shrink() : grow();
  }
  void on_loss() {
    slack_ = std::min(2 * slack_, kMostSlack);
    shrink();
  }

 private:
  static constexpr Duration kMostQueueing = 25ms;
  static constexpr Duration kLeastSlack = 250ms;
  static constexpr Duration kMostSlack = 1s;
  static constexpr size_t kLargest = 64;

  void grow() { size_ = std::min(size_ + 1, kLargest); }
  void shrink() { size_ = std::max<size_t>(size_ - 1, 1); }

  size_t size_ = 2;
  Duration slack_ = kLeastSlack;
  std::optional<Duration> quickest_;
};

}  // namespace lanternhall::keeper
