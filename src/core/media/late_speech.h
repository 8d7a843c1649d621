#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Nobody can hold a conversation through anything older.
inline constexpr Duration kFreshWithin = 1s;

// Watches for others' speech that all comes too late to be of use.
class LateSpeech {
 public:
  // While it is all stale, when any was last in time. Otherwise kNever.
  Time since(Time now) const { return now - stale_at_ < kPause ? in_time_at_ : kNever; }

  void on_heard(Duration time_to_root) {
    quickest_ = std::min(quickest_.value_or(time_to_root), time_to_root);
  }

  // Call several times a second.
  void review(Time now, Duration time_from_root) {
    if (!quickest_) return;
    const Duration age = *std::exchange(quickest_, std::nullopt) + time_from_root;
    const bool resumes = now - std::exchange(heard_at_, now) >= kPause;
    if (resumes || age <= kPlayable) in_time_at_ = now - age;
    if (resumes || age < kFreshWithin) fresh_at_ = now;
    // Ages behind a long queue are rough, so a few of under a second do not show that it has gone.
    const bool goes_on = age >= kFreshWithin && now - stale_at_ < kPause;
    if (goes_on || now - fresh_at_ >= kLongestHiccup) stale_at_ = now;
  }

 private:
  // Longer than a breath between two sentences.
  static constexpr Duration kPause = 3s;
  static constexpr Duration kLongestHiccup = 2s;

  std::optional<Duration> quickest_;  // since the last review
  Time heard_at_ = kLongAgo;
  Time in_time_at_ = kLongAgo;
  Time fresh_at_ = kLongAgo;
  Time stale_at_ = kLongAgo;
};

}  // namespace lanternhall::media
