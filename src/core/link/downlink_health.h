#pragma once

#include "core/link/directory.h"

namespace lanternhall::link {

// Whether this peer's downlink brings so little, or so late, that it can serve nobody. Those whom
// it serves cannot tell, since what it sends arrives as well as ever.
class DownlinkHealth {
 public:
  // `loss` is that of all that comes to this peer.
  void review(Time now, const Directory& directory, float loss);
  bool deaf() const { return deaf_; }
  // Short of that, it may bring much audio too late to be played.
  bool late() const { return late_; }
  // It needs so much repair that media is as late as behind a queue of this length.
  Duration repair_delay() const { return repair_delay_; }

 private:
  Time late_since_ = kNever;
  Time useless_since_ = kNever;
  Time lossy_since_ = kNever;
  int lossy_votes_ = 0;
  bool deaf_ = false;
  bool late_ = false;
  Duration repair_delay_{};
};

}  // namespace lanternhall::link
