#pragma once

#include "core/flow/evidence.h"

namespace lanternhall::flow {

// The pace that audio and control keep, whatever the throttle has found, so that no false evidence
// can silence a call. It is less only while they alone are more than the uplink carries. They would
// otherwise keep the modem's queue full, where everything is late and priorities mean nothing.
class LeastPace {
 public:
  static constexpr uint32_t kUsualKbps = 300;

  // Unless it is the usual one.
  std::optional<uint32_t> lowered_kbps() const;
  // `essential_kbps` is the audio and control that are being sent.
  void review(Time now, const Evidence& evidence, double essential_kbps, float random_loss);
  // A trial has shown that they overfilled a link which carries this much.
  void on_overload(Time now, double carried_kbps);

 private:
  void watch(Time now, const Evidence& evidence, double essential_kbps, float random_loss);
  void begin_drain(Time now, const Evidence& evidence, float random_loss);
  void note_relapse(Time now);
  void judge_drain(Time now, Duration queue);
  void raise(Time now, double kbps, double essential_kbps);

  std::optional<double> kbps_;  // that the link is taken to carry
  Time flooded_since_ = kNever;
  double flood_sent_kbps_ = 0;  // summed over the reviews since then
  double flood_delivered_kbps_ = 0;
  int flood_reviews_ = 0;
  std::optional<Time> drained_by_;
  Time queued_at_ = kLongAgo;
  Time lifted_at_ = kLongAgo;
  int relapses_ = 0;
  Time rests_until_ = kLongAgo;
};

}  // namespace lanternhall::flow
