#pragma once

#include <optional>

#include "core/flow/outflow.h"
#include "core/flow/pacer.h"

namespace lanternhall::flow {

// What receipts have said about one bottleneck since the last review.
struct Evidence {
  std::optional<Duration> queue;  // that stands there in this direction only; unknown after a stall
  Duration delay{};               // the same, with what shows in both directions
  Duration round_trip{};
  double delivered_kbps = 0;
  Outcomes outcomes;
  float return_loss = 0;   // trouble on the air or along the way mostly shows both ways
  float excused_loss = 0;  // that has another likely cause
};

// The congestion controller of one bottleneck: this peer's uplink, or the way to one contact.
//
// Neither delay nor loss proves overload, since a queue may be a download's and loss may be random.
// So each starts a trial, in which the peer sends less than was delivered. A symptom that then ends
// was its own doing, and what was delivered is the capacity. One that goes on is not: loss is
// repaired, and a queue is shared.
class Throttle {
 public:
  static constexpr Duration kReviewInterval = 120ms;
  // Audio and control for a few members, which no evidence takes away.
  static constexpr uint32_t kLeastPaceKbps = 300;

  // It bears a queue for `patience` reviews before a trial.
  Throttle(uint32_t kbps, uint32_t pace_kbps, uint8_t patience)
      : pacer_(pace_kbps), kbps_(kbps), pace_kbps_(pace_kbps), patience_(patience) {}

  Time clear_at(Time now, Priority priority) const { return pacer_.clear_at(now, priority); }
  void charge(Time now, size_t wire_bytes, Priority priority) {
    pacer_.charge(now, wire_bytes, priority);
    if (priority != Priority::kTrain) bytes_ += wire_bytes;
    if (priority <= Priority::kAudio) essential_bytes_ += wire_bytes;
  }
  const Pacer& pacer() const { return pacer_; }

  // The rate to plan by: what gets through, or a fair share of that.
  uint32_t kbps() const { return std::min(kbps_, share_kbps_); }
  // The same, without what a queue that the contacts share has taken away. Moving children to one
  // of them would only bring that queue more.
  uint32_t own_kbps() const { return std::min(std::max(kbps_, uncrowded_kbps_), share_kbps_); }
  double sent_kbps() const { return sent_kbps_; }
  float random_loss() const { return random_loss_; }
  float recent_loss() const { return recent_.share(); }
  bool nearly_full() const;
  bool on_trial() const { return phase_ == Phase::kDraining || phase_ == Phase::kSlowing; }
  bool sharing() const { return share_kbps_ != kNoLimit; }
  // The last queue showed both ways, so the contacts send through it too.
  bool crowded() const { return crowded_; }
  // The delay has grown step by step, as no change of route does.
  bool queue_is_certain() const;
  // Redundancy would add to a queue, or may be what is causing the loss.
  bool congested() const;

  // Call about every kReviewInterval. True if it found the bottleneck overloaded.
  bool review(Time now, const Evidence& evidence);
  // In place of a review, while the evidence is about some other bottleneck.
  void rest(Time now);
  // What trains have found.
  void set_rate(Time now, uint32_t kbps, uint32_t pace_kbps);
  uint32_t pace_kbps() const { return pace_kbps_; }

 private:
  enum class Phase : uint8_t { kWatching, kDraining, kSlowing };

  struct Tally {
    float outcomes = 0;
    float lost = 0;

    void add(const Outcomes& more, float kept = 1);
    float share() const { return outcomes > 0 ? std::max(lost, 0.F) / outcomes : 0; }
  };

  struct Trial {
    Time began;
    Time counts_from;  // when receipts first show the slower pace
    Time ends;
    Duration queue{};
    double delivered_kbps = 0;
    double least_sent_kbps = 0;
    float expected_loss = 0;  // if the rest is overflow
    Tally during;
  };

  void measure_use(Time now);
  int harm_of_queue(const Evidence& evidence) const;
  bool watch_queue(Time now, const Evidence& evidence);
  bool in_a_crowd() const { return crowded_ && queue_is_certain(); }
  bool watch_crowd(Time now, const Evidence& evidence);
  bool watch_loss(Time now, const Evidence& evidence);
  void watch_backlog(Time now, const Evidence& evidence);
  void begin_trial(Time now, Phase phase, const Evidence& evidence, float expected_loss);
  bool judge_queue(Time now, const Evidence& evidence);
  bool judge_loss(Time now, const Evidence& evidence);
  void yield_to_crowd(Time now, const Evidence& evidence);
  void convict(Time now);
  void share(Time now);
  void end_trial(Time now);
  void apply_pace(Time now);

  Pacer pacer_;
  size_t bytes_ = 0;
  size_t essential_bytes_ = 0;  // of control and audio
  uint32_t kbps_;
  uint32_t pace_kbps_;
  uint32_t share_kbps_ = kNoLimit;
  uint32_t uncrowded_kbps_ = 0;
  uint32_t full_at_kbps_ = 0;  // what it carried at the last conviction
  uint8_t patience_;
  Phase phase_ = Phase::kWatching;
  Trial trial_;

  Time reviewed_ = kLongAgo;
  double sent_kbps_ = 0;
  double essential_kbps_ = 0;
  Time saturated_since_ = kNever;
  double saturated_kbps_ = 0;  // the most that was delivered meanwhile

  Duration delay_{};
  Duration longest_delay_{};  // since there last was none
  uint32_t rises_ = 0;        // of that
  bool crowded_ = false;
  Time yielded_at_ = kLongAgo;
  Time harmed_at_ = kLongAgo;
  uint8_t harmful_reviews_ = 0;
  Time queued_at_ = kLongAgo;
  double sent_when_shared_kbps_ = 0;
  // The rates before a run of convictions, of which the first may have been a download's doing.
  Time convicted_at_ = kLongAgo;
  uint32_t former_kbps_ = 0;
  uint32_t former_pace_kbps_ = 0;

  Tally recent_;
  Tally suspect_;
  Time suspect_since_ = kNever;
  Time flooded_since_ = kNever;
  float random_loss_ = 0;
  float acquitted_loss_ = 0;  // what went on through the last trial
};

}  // namespace lanternhall::flow
