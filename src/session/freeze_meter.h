#pragma once

#include <map>

#include "core/base/ids.h"
#include "core/base/time.h"

namespace lanternhall {

// Counts freezes and pauses of video as W3C's WebRTC statistics define them. A peer renders
// nothing, so it takes a frame as shown when its last packet is delivered.
class FreezeMeter {
 public:
  struct Totals {
    uint64_t frames = 0;
    uint64_t freezes = 0;
    uint64_t pauses = 0;
    Duration frozen{};
    Duration paused{};
  };

  void on_frame(Time now, MemberId speaker);
  // Somebody chose to stop that picture, so the wait for its next frame counts as nothing.
  void on_stopped(MemberId speaker) { pictures_.erase(speaker); }
  const Totals& totals() const { return totals_; }

 private:
  static constexpr size_t kFramesAveraged = 30;

  struct Picture {
    std::array<Time, kFramesAveraged + 1> shown;  // a ring
    size_t count = 0;

    Time shown_before(size_t frames) const { return shown[(count - 1 - frames) % shown.size()]; }
  };

  void judge_gap(Time now, Picture& picture);

  std::map<MemberId, Picture> pictures_;
  Totals totals_;
};

}  // namespace lanternhall
