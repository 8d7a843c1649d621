#pragma once

#include "core/flow/delay_meter.h"
#include "core/flow/downlink_gauge.h"
#include "core/flow/feedback.h"
#include "core/flow/lag.h"
#include "core/flow/loss_model.h"
#include "core/flow/rate_meter.h"

namespace lanternhall::flow {

// What all of a peer's inflows have in common. Its figures are used for a contact that has sent too
// little to have its own.
struct Downlink {
  static constexpr Duration kMemory = 1s;  // of rates

  LossModel loss;
  Duration queue{};
  bool crowded = false;
  Time punctual_at = kLongAgo;  // when a datagram last came through it without delay
  DownlinkGauge gauge;
  RateMeter beside_feed;
};

// Measures the path from one contact to this peer, from every datagram that arrives. It also writes
// the feedback reports that tell the contact what it has found.
class Inflow {
 public:
  struct Arrival {
    Stamp sent = 0;
    size_t wire_bytes = 0;
    uint64_t advance = 0;       // how far it advanced the newest number; 0 for a straggler
    bool gaps_are_loss = true;  // false around probes, which also go to dead addresses
    // Unset for a housemate's datagram, or for one that came inside another.
    MemberId through_downlink_from = kNobody;
    bool beside_feed = false;  // takes room that a feed cannot have
  };

  // Returns how much longer than usual the datagram took.
  Duration on_datagram(Time now, const Arrival& arrival, Downlink& downlink);

  // The route has changed.
  void forget_delay() {
    delay_ = {};
    surges_ = false;
  }
  // The last datagram has ended a round trip of this length.
  void on_round_trip(Duration round_trip);

  float loss(const Downlink& downlink) const { return loss_.share(downlink.loss.share(0)); }
  uint16_t lost() const { return static_cast<uint16_t>(lost_); }
  DatagramTotals totals() const { return {arrived_, lost_}; }
  // Datagrams went missing just before the newest, even if that took a long silence.
  bool after_gap() const { return after_gap_; }
  // The share of the last few datagrams that came after a gap.
  float gap_share() const { return gap_share_; }
  // The queue that stands or surges on this path. It is unknown after a stall, whose backlog says
  // nothing about the link's rate.
  std::optional<Duration> queue(Time now) const;
  Duration rise() const { return delay_.rise(); }

  // has_news() says whether a feedback report is worth adding to a datagram that goes anyway.
  // owes_feedback() says whether it is worth a datagram of its own.
  bool has_news(Time now, const Downlink& downlink) const;
  bool owes_feedback(Time now, const Downlink& downlink) const;
  void hurry_feedback() { last_feedback_ = kLongAgo; }
  Feedback write_feedback(Time now, const Downlink& downlink);

 private:
  void note_stall(Time now, Stamp sent);
  void note_lateness(Time now, Duration lateness, Downlink& downlink);

  DelayMeter delay_;
  Lag lag_;
  LossModel loss_;
  RateMeter beside_feed_;
  Time last_arrival_ = kLongAgo;
  Time stall_ended_ = kLongAgo;
  Time last_feedback_ = kLongAgo;
  Time size_period_ends_ = kLongAgo;
  Stamp last_sent_ = 0;
  uint32_t arrived_ = 0;
  int64_t lost_ = 0;
  uint16_t largest_ = 0;
  uint16_t earlier_largest_ = 0;
  float gap_share_ = 0;
  bool after_gap_ = false;
  bool surges_ = false;
  bool told_of_queue_ = false;
  bool told_to_yield_ = false;
  uint8_t told_edition_ = 0;
  uint32_t bytes_ = 0;
  uint32_t bytes_at_feedback_ = 0;
};

}  // namespace lanternhall::flow
