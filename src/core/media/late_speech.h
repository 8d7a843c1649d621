#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Nobody can hold a conversation through anything older.
inline constexpr Duration kFreshWithin = 1s;

// Detects when all speech from other members arrives too late to be of use.
class LateSpeech {
 public:
  // While all speech is too late, returns when some was last in time. Otherwise returns kNever.
  Time since(Time now) const { return now - stale_at_ < kPause ? in_time_at_ : kNever; }

  void on_heard(Duration time_to_root) {
    quickest_ = std::min(quickest_.value_or(time_to_root), time_to_root);
  }

  bool is_over_a_second_late() const { return age_ >= kFreshWithin; }

  // Call several times a second. Listeners on a long path play later and lose nothing, but what a
  // queue holds for longer than kPlayable is lost. `is_queued` says that one stands on the way.
  void review(Time now, Duration time_from_root, bool is_queued) {
    if (!quickest_) return;
    age_ = *std::exchange(quickest_, std::nullopt) + time_from_root;
    const bool is_stale = age_ >= kFreshWithin || (is_queued && age_ > kPlayable);
    const Time last_heard = std::exchange(heard_at_, now);
    const bool resumes = now - last_heard >= kPause;
    // A newcomer has waited since its start, and late speech does not end that wait.
    if ((resumes && last_heard != kLongAgo) || age_ <= kPlayable) in_time_at_ = now - age_;
    if (resumes || !is_stale) fresh_at_ = now;
    // Ages behind a long queue are rough, so a few of under a second do not show that it has gone.
    const bool goes_on = is_stale && now - stale_at_ < kPause;
    if (goes_on || now - fresh_at_ >= kLongestHiccup) stale_at_ = now;
  }

 private:
  // Longer than a breath between two sentences.
  static constexpr Duration kPause = 3s;
  static constexpr Duration kLongestHiccup = 2s;

  std::optional<Duration> quickest_;  // since the last review
  Duration age_{};
  Time heard_at_ = kLongAgo;
  Time in_time_at_ = kLongAgo;
  Time fresh_at_ = kLongAgo;
  Time stale_at_ = kLongAgo;
};

}  // namespace lanternhall::media
