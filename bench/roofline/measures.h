#pragma once

#include <functional>

#include "speech.h"

namespace lanternhall::roofline {

// When each member has each packet or frame of a turn.
using Delivery = std::function<std::vector<Times>(const Turn&)>;

// What listeners get by one way of delivery, over many calls, as docs/report.md measures it.
class Measures {
 public:
  void add_call(const std::vector<Track>& tracks, int members, const Window& window,
                const Delivery& deliver);

  // Each listener's longest gap.
  const Times& gaps(bool video) const { return video ? video_gaps_ : audio_gaps_; }
  double audio_on_time() const { return audio_on_time_ / audio_owed_; }
  // The share of listeners who miss any sound, or whose picture freezes, as docs/report.md says.
  double noticed(bool video) const { return (video ? froze_ : missed_sound_) / listeners_; }

 private:
  Spans playable(const Turn& turn, const Times& arrivals, const Window& window, bool owed);

  Times audio_gaps_;
  Times video_gaps_;
  double audio_owed_ = 0;
  double audio_on_time_ = 0;
  double listeners_ = 0;
  double missed_sound_ = 0;
  double froze_ = 0;
};

}  // namespace lanternhall::roofline
