#pragma once

#include "core/flow/crowd.h"
#include "core/flow/delay_meter.h"
#include "core/flow/loss_watch.h"
#include "core/flow/pacer.h"
#include "core/flow/queue_watch.h"
#include "core/flow/rate_meter.h"

namespace lanternhall::flow {

// The congestion controller of one bottleneck, which is this peer's uplink or the path to one
// contact.
//
// Neither delay nor loss proves an overload, because a queue may be a download's and loss may be
// random. So each of them starts a trial, in which the peer sends less than was being delivered. If
// the symptom then ends, the peer was causing it ("convicted"), and the delivered rate is the
// link's capacity. If it goes on, the peer was not: loss is then repaired, and a queue is shared
// with whoever causes it.
class Throttle {
 public:
  static constexpr Duration kReviewInterval = 120ms;
  static constexpr uint32_t kLeastKbps = 100;
  // Enough for audio and control for a few members. Only a trial goes below this, and only briefly.
  static constexpr uint32_t kLeastPaceKbps = 300;

  struct Rate {
    uint32_t kbps = 0;       // the rate that the link sustains
    uint32_t pace_kbps = 0;  // what a burst may take
  };

  // A queue is tolerated for `patience` reviews before a trial begins.
  Throttle(Rate rate, uint8_t patience)
      : pacer_(rate.pace_kbps), rate_(rate), patience_(patience) {}

  Time clear_at(Time now, Priority priority) const {
    const Time clear = pacer_.clear_at(now, priority);
    const bool keeps_least_pace = priority <= Priority::kAudio || priority == Priority::kBulk;
    return keeps_least_pace ? clear : std::max(clear, thin_.clear_at(now, priority));
  }
  void charge(Time now, size_t wire_bytes, Priority priority) {
    if (priority == Priority::kTrain) return;
    pacer_.charge(now, wire_bytes, priority);
    if (!trial_ && pacer_.backlog(now) > kStandingQueue + kOverflowDelay) queued_at_ = now;
    if (thin_.backlog(now) < kLongestDrain) thin_.charge(now, wire_bytes, priority);
    sent_.add(wire_bytes);
    if (priority <= Priority::kAudio) essential_.add(wire_bytes);
    if (priority == Priority::kBulk) bulk_.add(wire_bytes);
  }

  const Rate& rate() const { return rate_; }
  uint32_t pace_kbps() const { return pacer_.kbps(); }
  // What may be carried now: the rate, or a fair share of it.
  uint32_t kbps() const { return std::min(own_kbps(), std::max(crowd_.kbps(), kLeastKbps)); }
  // Like kbps(), but without the limit for a queue that the whole call shares. Moving children to
  // other members behind that queue would only add to it.
  uint32_t own_kbps() const { return std::min(rate_.kbps, cap_kbps()); }
  // The rate by which children may be planned. No child should be put behind a long queue, whoever
  // causes it.
  uint32_t room_kbps() const { return std::min(own_kbps(), choked_kbps_); }
  double sent_kbps() const { return sent_.kbps(); }
  double sent_at_cut_kbps() const { return sent_at_cut_kbps_; }
  const LossWatch& loss() const { return loss_; }
  const QueueWatch& queue() const { return queue_; }
  bool nearly_full() const;
  bool on_trial() const { return trial_.has_value(); }
  // When it last knowingly let control or audio build a queue.
  Time queued_at() const { return queued_at_; }
  bool drains() const { return trial_ && trial_->surged; }
  bool sharing() const { return share_kbps_ != kNoLimit; }
  // The contacts send through the same queue.
  bool in_a_crowd() const { return queue_.both_ways() && queue_.certain(); }
  // Contacts have lately seen the crowd too, so it is not just this peer's own link.
  bool crowded() const { return crowd_.remembered(reviewed_); }
  // The shared queue has been seen not long ago. That link may have little to spare, so traffic
  // that the call can do without should wait.
  bool wary() const { return crowd_.may_return(reviewed_); }
  // Redundancy would add to a queue, or may be what is causing the loss.
  bool congested() const;
  // The link is congested, and audio and control nearly fill it, so even audio should have no
  // redundancy.
  bool choked() const;

  // Call this about every kReviewInterval. Returns true if it found the bottleneck overloaded.
  bool review(Time now, const Evidence& evidence);
  // Call this instead of review() while the evidence concerns some other bottleneck.
  void rest(Time now);
  // Sets the rate that trains have found.
  void set_rate(Time now, Rate rate);

 private:
  static constexpr Duration kLongestDrain = 1s;

  enum class Symptom : uint8_t { kQueue, kLoss };

  struct Trial {
    Symptom symptom = Symptom::kQueue;
    Time began;
    Duration queue{};
    Duration delay{};       // the longest, with what showed both ways
    Duration last_delay{};  // at the previous review
    Duration round_trip{};
    double delivered_kbps = 0;
    double sent_kbps = 0;  // before it began
    Duration drainable{};  // how much of its own queue the peer has let drain since
    // The lowest to which later feedback reports may correct `delivered_kbps`.
    double least_delivered_kbps = 0;
    double slowness = 1;  // how slowly the queue drains, since audio and control go on
    float random_loss = 0;
    bool surged = false;      // as in Evidence
    Time hushed_at = kNever;  // since when next to nothing has been sent
    bool overflowed = false;  // by more than a flow that backs off on loss would cause

    Time drained() const;
    Time shows() const;  // when the effect will show in feedback reports
    double pace_kbps() const;
    bool gross() const;  // far more was sent than got through
    bool drowned_audio() const;
    bool needs_audio_held() const;
    bool needs_all_held() const;
    bool is_worth_a_hush(uint32_t rate_kbps) const;
    bool is_hushed(Time now) const;
    double carried_kbps() const { return delivered_kbps / (1 - random_loss); }
  };

  uint32_t cap_kbps() const;
  bool is_deep_cut(double kbps) const;
  void measure_use(Time now);
  bool watch(Time now, const Evidence& evidence);
  void reconsider_cut(Time now, const Evidence& evidence);
  // Restores the rate from before this episode's convictions.
  void retract_cuts(Time now);
  bool queue_needs_trial(Time now, const Evidence& evidence) const;
  bool has_filled_queue(Time now, const Evidence& evidence) const;
  void yield_to_crowd(Time now, const Evidence& evidence, bool harmed);
  void watch_backlog(Time now, const Evidence& evidence);
  void begin_trial(Time now, Symptom symptom, const Evidence& evidence, float random_loss);
  bool judge_queue(Time now, Trial& trial, const Evidence& evidence);
  bool is_doubtful(const Trial& trial) const;
  void begin_episode(Time now);
  bool judge_loss(Time now, Trial& trial, const Evidence& evidence);
  void convict(Time now, const Trial& trial);
  void share(Time now, const Trial& trial);
  void end_trial(Time now);
  void apply_pace(Time now);

  Pacer pacer_;
  Pacer thin_;  // for video, on a link that audio and control nearly fill
  RateMeter sent_;
  RateMeter essential_;  // control and audio
  RateMeter bulk_;
  Rate rate_;
  uint8_t patience_;

  Time reviewed_ = kLongAgo;
  Time queued_at_ = kLongAgo;
  Time saturated_since_ = kNever;
  double saturated_kbps_ = 0;  // the most that was delivered meanwhile

  QueueWatch queue_;
  LossWatch loss_;
  std::optional<Trial> trial_;

  Time episode_at_ = kLongAgo;  // the last conviction, or a queue that has kept coming back since
  uint32_t full_at_kbps_ = 0;   // the rate that the link carried then
  Rate former_;  // the rate before a series of convictions, which a download may have started
  Duration drainable_{};  // how much of the present queue the peer has let drain since its cut
  double sent_at_cut_kbps_ = 0;
  uint32_t share_kbps_ = kNoLimit;
  double sent_when_shared_kbps_ = 0;
  uint32_t choked_kbps_ = kNoLimit;  // what got through a queue that audio cannot bear
  Crowd crowd_;
};

}  // namespace lanternhall::flow
