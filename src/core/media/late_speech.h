#pragma once

#include "core/media/wire/packet.h"

namespace lanternhall::media {

// Nobody can hold a conversation through anything older.
inline constexpr Duration kFreshWithin = 1s;

// Watches for others' speech that was all stale when it reached the root.
class LateSpeech {
 public:
  // While it is all stale, when any was last in time. Otherwise kNever.
  Time since(Time now) const { return now - stale_at_ < kPause ? in_time_at_ : kNever; }

  void note(Time now, Duration age, bool is_stale) {
    const bool resumes = now - heard_at_ >= kPause;
    heard_at_ = now;
    if (resumes || (age <= kPlayable && !is_stale)) in_time_at_ = now - age;
    if (resumes || !is_stale) fresh_at_ = now;
    if (now - fresh_at_ >= kLongestBacklog) stale_at_ = now;
  }

 private:
  // Longer than a breath between two sentences.
  static constexpr Duration kPause = 2s;
  // What a stall has held back comes within this.
  static constexpr Duration kLongestBacklog = 500ms;

  Time heard_at_ = kLongAgo;
  Time in_time_at_ = kLongAgo;
  Time fresh_at_ = kLongAgo;
  Time stale_at_ = kLongAgo;
};

}  // namespace lanternhall::media
