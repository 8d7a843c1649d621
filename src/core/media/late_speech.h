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
  struct Heard {
    Duration age{};
    MemberId speaker = kNobody;
  };

  // While all speech is too late, returns when some was last in time. Otherwise returns kNever.
  Time since(Time now) const { return now - stale_at_ < kPause ? in_time_at_ : kNever; }

  void on_heard(const Heard& heard) {
    if (!quickest_ || heard.age < quickest_->age) quickest_ = heard;
  }

  bool is_over_a_second_late() const { return age_ >= kFreshWithin; }

  // Call several times a second. Speech that is older than kPlayable is too late, wherever it has
  // waited. Only a listener for whom `is_far(speaker)` holds plays later and loses nothing.
  void review(Time now, bool is_fed, const auto& is_far) {
    const Time reviewed_at = std::exchange(reviewed_at_, now);
    if (!quickest_) {
      // Only a peer with a feed can tell that nobody speaks. Any other is still waiting for speech.
      if (is_fed && reviewed_at != kLongAgo) quiet_for_ += now - reviewed_at;
      return;
    }
    const Heard heard = *std::exchange(quickest_, std::nullopt);
    age_ = heard.age;
    const bool is_stale = age_ >= kFreshWithin || (age_ > kPlayable && !is_far(heard.speaker));
    const bool resumes = std::exchange(quiet_for_, {}) >= kPause;
    if (resumes || age_ <= kPlayable) in_time_at_ = now - age_;
    if (resumes || !is_stale) fresh_at_ = now;
    // Ages behind a long queue are rough, so a few of under a second do not show that it has gone.
    const bool goes_on = is_stale && now - stale_at_ < kPause;
    if (goes_on || now - fresh_at_ >= kLongestHiccup) stale_at_ = now;
  }

 private:
  // Longer than a breath between two sentences.
  static constexpr Duration kPause = 3s;
  static constexpr Duration kLongestHiccup = 2s;

  std::optional<Heard> quickest_;  // since the last review
  Duration age_{};
  Duration quiet_for_{};
  Time reviewed_at_ = kLongAgo;
  Time in_time_at_ = kLongAgo;
  Time fresh_at_ = kLongAgo;
  Time stale_at_ = kLongAgo;
};

}  // namespace lanternhall::media
