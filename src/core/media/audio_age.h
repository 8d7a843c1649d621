#pragma once

#include <algorithm>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace lanternhall::media {

// Measures how old audio is when the feed delivers it, for the current speaker who is farthest
// away.
class AudioAge {
 public:
  Duration smoothed() const { return farthest_.smoothed; }
  Time heard_at() const { return farthest_.heard_at; }
  // The average is current: it is not left over from a stall or from past speech, and it has
  // stopped rising.
  bool steady(Time now) const {
    return now - farthest_.heard_at <= kPause &&
           std::chrono::abs(farthest_.latest - farthest_.smoothed) < kJitter;
  }

  void note(Time now, MemberId speaker, Duration age) {
    std::erase_if(speakers_, [&](const Speaker& other) { return now - other.heard_at > kPause; });
    auto known = std::ranges::find(speakers_, speaker, &Speaker::id);
    // A first packet may come from a replay, so it gets no more weight than any other.
    if (known == speakers_.end()) {
      if (speakers_.size() == kMaxMembers) return;
      known = speakers_.insert(known, {speaker, smoothed()});
    }
    known->smoothed += (age - known->smoothed) / kWeight;
    known->latest = age;
    known->heard_at = now;
    farthest_ = std::ranges::max(speakers_, {}, &Speaker::smoothed);
  }

 private:
  static constexpr Duration kPause = 300ms;
  static constexpr Duration kJitter = 25ms;
  static constexpr int kWeight = 16;

  struct Speaker {
    MemberId id = kNobody;
    Duration smoothed{};
    Duration latest{};
    Time heard_at = kLongAgo;
  };

  std::vector<Speaker> speakers_;
  Speaker farthest_;
};

}  // namespace lanternhall::media
