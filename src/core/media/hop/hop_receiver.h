#pragma once

#include <bitset>

#include "core/media/store/ring.h"
#include "core/media/wire/messages.h"

namespace lanternhall::media {

// The receiving end of a hop. It tells lost datagrams from reordered ones, and reports the lost
// ones. Only the sender knows what they held, so nobody ever asks for a packet that the sender
// itself lacks.
class HopReceiver {
 public:
  explicit HopReceiver(const ReportPace& pace) : pace_(pace) {}

  void on_datagram(Time now, const HopHeader& header);
  // Datagrams arrive often enough to trigger reports, so a timer is needed only where loss makes
  // every millisecond count.
  Time deadline() const;
  bool report_due(Time now);
  void write_report(Time now, Writer& out, const Audience& audience, bool wants_video);

  // Something in the report has changed that the sender should hear of soon.
  void hurry();
  // While reports would pass through the queue that causes the loss, they are few and not repeated.
  void set_sparing(bool sparing) { sparing_ = sparing; }
  bool has_unreported_loss() const { return unreported_loss_; }
  Time began() const { return began_; }
  Time last_arrival() const { return last_arrival_; }

 private:
  static constexpr uint32_t kWindow = 2048;

  // Datagrams before `end` that were missing when `end` arrived.
  struct Gap {
    Sequence end = 0;
    Time noticed;
  };

  void begin_session(Time now, const HopHeader& header);
  void note_arrival(Time now, Sequence sequence);
  void note_straggler(Time now, Sequence sequence);
  void settle(Time now);
  Duration least_spacing() const;
  Time starvation_report_due() const;

  ReportPace pace_;
  std::optional<uint8_t> session_;
  std::optional<uint8_t> replaced_session_;
  Time began_ = kLongAgo;

  std::bitset<kWindow> arrived_;
  Sequence settled_ = 0;
  Sequence end_ = 0;
  Ring<Gap> gaps_;    // from settled_ on
  Ring<Gap> losses_;  // `end` is the first datagram lost; kept while they are worth reporting
  Duration reordering_ = 12ms;

  Time burst_at_ = kLongAgo;  // the last long run of loss
  Time last_arrival_ = kLongAgo;
  Time last_report_ = kLongAgo;
  bool sparing_ = false;
  bool unreported_loss_ = false;
  uint8_t repeats_owed_ = 0;
};

}  // namespace lanternhall::media
