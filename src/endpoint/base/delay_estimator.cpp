#include "endpoint/base/delay_estimator.h"

#include <algorithm>
#include <iterator>

namespace lanternhall::endpoint {

void DelayEstimator::add(int64_t transit) {
  // Few enough to follow a longer path or a clock that leaps.
  constexpr ptrdiff_t kRecent = 25;
  if (transits_.size() == options_.window) transits_.pop_front();
  transits_.push_back(transit);
  const auto recent = transits_.end() - std::min(kRecent, std::ssize(transits_));
  const int64_t quickest = *std::min_element(recent, transits_.end());

  // What no bearable delay would save, such as the backlog of an outage, is no reason to wait.
  in_reach_.clear();
  std::ranges::copy_if(transits_, std::back_inserter(in_reach_),
                       [&](int64_t one) { return one <= quickest + options_.most; });
  const double late = options_.late_share * static_cast<double>(in_reach_.size());
  const auto last_in_time = in_reach_.end() - 1 - static_cast<ptrdiff_t>(late);
  std::ranges::nth_element(in_reach_, last_in_time);
  target_ = std::max(*last_in_time, quickest + options_.least);
}

}  // namespace lanternhall::endpoint
