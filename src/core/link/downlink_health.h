#pragma once

#include "core/link/directory.h"

namespace lanternhall::link {

// Decides whether this peer's downlink delivers so little, or so late, that the peer can serve
// nobody. The members that it serves cannot tell, because what it sends still arrives.
class DownlinkHealth {
 public:
  // `loss` is that of all that comes to this peer.
  void review(Time now, const Directory& directory, float loss);
  bool deaf() const { return deaf_; }
  // The downlink is not deaf, but may deliver much audio too late to be played.
  bool late() const { return late_; }
  // The downlink needs so much repair that media is as late as it would be behind a queue of this
  // length.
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
