#pragma once

#include <optional>
#include <vector>

#include "rtp/packet.h"
#include "rtp/rtcp.h"

namespace lanternhall::rtp {

// Finds when one stream's timestamps were captured, on this machine's clock. An encoder's sender
// report says which timestamp is now. Without one, the quickest packets must do, and the encoder's
// own delay is missed.
class CaptureClock {
 public:
  struct Reading {
    Time captured;
    Duration correction{};  // how much later this is than earlier readings foretold
  };

  void on_report(Time now, const SenderReport& report);
  Reading read(Time now, const Packet& packet, uint32_t clock_hz, bool use_report);
  // Whether a report applied to the last packet.
  bool has_report() const { return has_report_; }

 private:
  struct Anchor {
    uint32_t ssrc = 0;
    uint32_t timestamp = 0;
    Time time;
    WallTime encoder_time;  // a report's own
  };

  std::vector<Anchor> reports_;  // the latest of each SSRC
  bool has_report_ = false;
  std::optional<Anchor> anchor_;
  Duration least_delay_{};  // since the anchor was set
  Time anchored_;
  Time lost_track_ = kLongAgo;  // of a stream that kept its SSRC
};

}  // namespace lanternhall::rtp
