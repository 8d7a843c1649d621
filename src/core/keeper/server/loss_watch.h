#pragma once

#include <set>
#include <utility>

#include "core/keeper/wire/types.h"

namespace lanternhall::keeper {

// Notices that the link to this server is full. A client that loses a request cannot tell that from
// a poor line of its own, on which quick repeats are right. But the server sees the gaps in every
// client's serials, and many calls do not have poor lines at once.
class LossWatch {
 public:
  void on_request(Time now, const RecordId& record, bool follows_gap) {
    if (now - kPeriod > began_) {
      began_ = now;
      requests_before_ = std::exchange(requests_, 0);
      losers_.clear();
    }
    ++requests_;
    if (follows_gap) losers_.insert(record);
    const size_t share = std::max(requests_, requests_before_) / kRequestsForEachLoser;
    if (losers_.size() >= std::max(kFewestLosers, share)) full_until_ = now + kRememberedFor;
  }
  bool is_link_full(Time now) const { return now < full_until_; }

 private:
  static constexpr Duration kPeriod = 1s;
  static constexpr Duration kRememberedFor = 3s;
  static constexpr size_t kFewestLosers = 4;
  static constexpr size_t kRequestsForEachLoser = 10;

  Time began_ = kLongAgo;
  size_t requests_ = 0;
  size_t requests_before_ = 0;  // in the last period
  std::set<RecordId> losers_;   // the calls that have lost a request in this period
  Time full_until_ = kLongAgo;
};

}  // namespace lanternhall::keeper
