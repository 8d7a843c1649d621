#pragma once

#include <utility>

#include "core/flow/feedback.h"
#include "core/flow/loss_model.h"

namespace lanternhall::flow {

struct Outcomes {
  int32_t arrived = 0;
  int32_t lost = 0;  // can be negative for a moment, when stragglers come
  uint32_t bytes = 0;

  void operator+=(const Outcomes& more) {
    arrived += more.arrived;
    lost += more.lost;
    bytes += more.bytes;
  }
  void add_to(LossTally& tally, float kept = 1) const {
    tally.add(static_cast<float>(arrived + lost), static_cast<float>(lost), kept);
  }
};

// What a contact's feedback reports say about the path from this peer to that contact.
class Outflow {
 public:
  // `written` is the receiver's own stamp. Returns the round trip that the feedback report took.
  Duration on_feedback(Time now, const Feedback& feedback, Stamp written);
  // For a feedback report that other datagrams have overtaken, says whether none of those carried a
  // later feedback report.
  bool is_newest(Stamp written) const;

  Time last_feedback() const { return last_feedback_; }
  // When the newest datagram that the last feedback report covers was sent, or a little later.
  Time echoed_at() const { return echoed_at_; }
  std::optional<Duration> queue() const;
  // The part of queue() that is on the receiver's own link.
  Duration queue_at_receiver() const { return newest_.downlink * Feedback::kQueueUnit; }
  bool surges() const { return newest_.surge != 0; }
  bool crowded() const { return newest_.crowded != 0; }
  // Over the last quarter of a second or so.
  double delivered_kbps() const { return delivered_kbps_; }
  DatagramTotals totals() const { return totals_; }
  Outcomes take_outcomes() { return std::exchange(outcomes_, {}); }

 private:
  struct Mark {
    Stamp written = 0;
    uint16_t bytes = 0;
  };

  Feedback newest_;
  Stamp newest_written_ = 0;
  Mark older_;
  Mark newer_;
  float delivered_kbps_ = 0;
  Outcomes outcomes_;
  DatagramTotals totals_;
  Time last_feedback_ = kLongAgo;
  Time echoed_at_ = kLongAgo;
};

}  // namespace lanternhall::flow
