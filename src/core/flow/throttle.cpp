#include "core/flow/throttle.h"

#include <cmath>

#include "core/flow/delay_meter.h"

namespace lanternhall::flow {
namespace {

constexpr uint32_t kLeastKbps = 100;
constexpr uint32_t kMostKbps = 10'000'000;
constexpr double kCut = 0.92;
constexpr double kFullUse = 0.8;
constexpr double kSaturatedUse = 0.93;

constexpr Duration kQueueGrowth = 5ms;
constexpr Duration kHarmRemembered = 400ms;
// A change of route may show in two steps, as the receipts come in.
constexpr uint32_t kRisesOfAQueue = 3;
constexpr Duration kLongQueue = 100ms;
constexpr Duration kLongestDrain = 1s;
constexpr Duration kReceiptLag = 300ms;  // beyond the round trip, until receipts show a change
// A queue is someone else's only if this peer did send this much less, and it still stood.
constexpr double kRealBackOff = 0.6;
constexpr double kCrowdCut = 0.8;
constexpr Duration kCrowdSettles = 700ms;
constexpr double kFairShare = 0.5;
constexpr Duration kSharedQueueGoneAfter = 2s;
constexpr double kGrowthThatNeedsATrial = 1.5;
constexpr Duration kOneEpisode = 5s;
constexpr Duration kCrowdRemembered = 20s;

constexpr float kRecentLossKept = 0.6F;
constexpr float kSuspectLoss = 0.12F;
// Repair soon drives an overflow that adds no delay well past this, while random loss stays put.
constexpr float kUsualLoss = 0.16F;
// Loss in bursts swings far above its mean, so the way back explains this many times its own.
constexpr float kReturnLossMargin = 2;
// With this much delay, loss is likely an overflow even if both show both ways.
constexpr Duration kOverflowDelay = 16ms;
constexpr Duration kLossBorneFor = 1s;
constexpr Duration kLossCountedFor = 400ms;
constexpr float kFewestLosses = 24;  // for their end to be more than luck
constexpr float kEndedShare = 0.33F;
constexpr float kForgetting = 0.005F;
constexpr float kRandomLossWeight = 0.07F;
constexpr float kMostRandomLoss = 0.35F;
constexpr float kFloodLoss = 0.5F;

constexpr Duration kBacklogBorneFor = 1s;
// As in CUBIC (RFC 9438), the pace rises slowest near where the link was last found to end.
constexpr double kShareOfDistance = 1. / 6;
constexpr double kLeastPaceRise = 0.005;
constexpr double kMostPaceRise = 0.05;
constexpr double kEssentialRise = 1.1;

uint32_t bounded(double kbps) {
  return static_cast<uint32_t>(std::clamp<double>(kbps, kLeastKbps, kMostKbps));
}

}  // namespace

void Throttle::Tally::add(const Outcomes& more, float kept) {
  outcomes = outcomes * kept + static_cast<float>(more.arrived + more.lost);
  lost = lost * kept + static_cast<float>(more.lost);
}

bool Throttle::nearly_full() const { return sent_kbps_ > kFullUse * pacer_.kbps(); }

bool Throttle::queue_is_certain() const { return rises_ >= kRisesOfAQueue; }

bool Throttle::congested() const {
  return on_trial() || reviewed_ - harmed_at_ < kHarmRemembered || in_a_crowd() || sharing() ||
         reviewed_ - kLossBorneFor >= flooded_since_;
}

void Throttle::measure_use(Time now) {
  const Duration span = now - std::exchange(reviewed_, now);
  const double kbps = static_cast<double>(std::exchange(bytes_, 0)) * 8 / to_ms(span);
  sent_kbps_ += (kbps - sent_kbps_) / 2;
  const double essential_kbps =
      static_cast<double>(std::exchange(essential_bytes_, 0)) * 8 / to_ms(span);
  essential_kbps_ += (essential_kbps - essential_kbps_) / 4;
  trial_.least_sent_kbps = std::min(trial_.least_sent_kbps, kbps);
  const bool saturated = sent_kbps_ > kSaturatedUse * pacer_.kbps() && !on_trial();
  saturated_since_ = saturated ? std::min(saturated_since_, now) : kNever;
}

void Throttle::rest(Time now) {
  measure_use(now);
  harmed_at_ = kLongAgo;
  suspect_since_ = flooded_since_ = kNever;
  if (on_trial()) end_trial(now);
}

bool Throttle::review(Time now, const Evidence& evidence) {
  measure_use(now);
  recent_.add(evidence.outcomes, kRecentLossKept);
  if (now - yielded_at_ > kCrowdRemembered) uncrowded_kbps_ = 0;
  flooded_since_ = recent_.share() > kFloodLoss ? std::min(flooded_since_, now) : kNever;
  bool overloaded = false;
  if (phase_ == Phase::kDraining) {
    overloaded = judge_queue(now, evidence);
  } else if (phase_ == Phase::kSlowing) {
    overloaded = judge_loss(now, evidence);
  } else if (!watch_queue(now, evidence) && !watch_loss(now, evidence)) {
    overloaded = watch_crowd(now, evidence);
    watch_backlog(now, evidence);
  }
  delay_ = evidence.queue ? evidence.delay : kLongestDrain;
  return overloaded;
}

// Delay that keeps growing is a queue. So is steady delay that shows one way only and hurts, unless
// it is getting shorter by itself. Any other is a longer route.
int Throttle::harm_of_queue(const Evidence& evidence) const {
  if (!evidence.queue || evidence.delay < kStandingQueue) return 0;
  const bool growing = evidence.delay >= longest_delay_ + kQueueGrowth;
  if (sharing())
    return growing && sent_kbps_ > kGrowthThatNeedsATrial * sent_when_shared_kbps_ ? 1 : 0;
  const Duration queue = *evidence.queue;
  if (queue < kStandingQueue || evidence.delay < delay_ - kQueueGrowth) return growing ? 1 : 0;
  if (queue >= kLongQueue) return 2;
  return growing || nearly_full() || recent_.share() >= random_loss_ + kSuspectLoss ? 1 : 0;
}

bool Throttle::watch_queue(Time now, const Evidence& evidence) {
  const int harm = harm_of_queue(evidence);
  const bool queued = evidence.delay >= kStandingQueue / 2;
  if (harm > 0 && evidence.delay >= longest_delay_ + kQueueGrowth) ++rises_;
  if (!queued) rises_ = 0;
  if (queued && evidence.queue) crowded_ = evidence.queue < evidence.delay / 2;
  longest_delay_ = queued ? std::max(longest_delay_, evidence.delay) : Duration{};
  if (queued) queued_at_ = now;
  if (sharing() && now - queued_at_ > kSharedQueueGoneAfter) {
    share_kbps_ = kNoLimit;
    apply_pace(now);
  }
  if (harm == 0) return false;
  if (now - std::exchange(harmed_at_, now) > kHarmRemembered) harmful_reviews_ = 0;
  // A peer that sends next to nothing can neither cause a queue nor learn from a trial.
  if (sent_kbps_ < kLeastKbps || evidence.delivered_kbps == 0) return false;
  harmful_reviews_ += harm;
  if (harmful_reviews_ < patience_ || crowded_) return false;
  begin_trial(now, Phase::kDraining, evidence, random_loss_);
  return true;
}

bool Throttle::watch_crowd(Time now, const Evidence& evidence) {
  const bool hurts = harmed_at_ == now || recent_.share() >= random_loss_ + kSuspectLoss / 2;
  const bool sends_video = sent_kbps_ - essential_kbps_ >= kLeastKbps;
  if (!in_a_crowd() || !hurts || !sends_video || now - yielded_at_ < kCrowdSettles) return false;
  yield_to_crowd(now, evidence);
  return true;
}

bool Throttle::watch_loss(Time now, const Evidence& evidence) {
  const float loss = recent_.share();
  const bool delayed = evidence.delay >= kOverflowDelay;
  if (!delayed) {
    const float step = std::min(loss - random_loss_, kSuspectLoss) * kRandomLossWeight;
    random_loss_ = std::min(random_loss_ + step, kMostRandomLoss);
  }
  acquitted_loss_ -= std::max(acquitted_loss_ - loss, 0.F) * kForgetting;
  const float expected = std::max(acquitted_loss_, delayed ? random_loss_ : evidence.return_loss);
  const float swing = kReturnLossMargin * (delayed ? random_loss_ : evidence.return_loss);
  const float usual = delayed ? 0 : kUsualLoss;
  if (loss < std::max({expected, swing, usual, evidence.excused_loss}) + kSuspectLoss) {
    suspect_since_ = kNever;
    return false;
  }
  if (suspect_since_ == kNever) {
    suspect_since_ = now;
    suspect_ = {};
  }
  suspect_.add(evidence.outcomes);
  const Duration borne = delayed ? kLossBorneFor / 2 : kLossBorneFor;
  if (now - suspect_since_ < borne || suspect_.lost < kFewestLosses) return false;
  if (evidence.delivered_kbps == 0 || (in_a_crowd() && loss < kFloodLoss)) return false;
  begin_trial(now, Phase::kSlowing, evidence, std::min(expected, kFloodLoss));
  return true;
}

// The pacer keeps the queue out of the modem, so a backlog here is the only sign of such overload.
void Throttle::watch_backlog(Time now, const Evidence& evidence) {
  if (saturated_since_ == kNever) {
    saturated_kbps_ = 0;
    return;
  }
  // A review misses what went to children that have just left, so the best one counts.
  saturated_kbps_ = std::max(saturated_kbps_, evidence.delivered_kbps);
  const bool clear = evidence.queue < kStandingQueue / 2 && suspect_since_ == kNever;
  const bool was_cut = pace_kbps_ < former_pace_kbps_;
  if (clear && was_cut && essential_kbps_ > kFullUse * pacer_.kbps()) {
    // Audio and control cannot wait for trains to show that a cut was too deep.
    pace_kbps_ = bounded(pacer_.kbps() * kEssentialRise);
    return apply_pace(now);
  }
  if (now - saturated_since_ < kBacklogBorneFor) return;
  if (saturated_kbps_ > pacer_.kbps() / 2.) kbps_ = std::min(kbps_, bounded(saturated_kbps_));
  if (!clear || sharing() || now - saturated_since_ < 2 * kBacklogBorneFor) return;
  const double distance = std::abs(1 - 1. * full_at_kbps_ / pace_kbps_);
  const double rise = std::clamp(distance * kShareOfDistance, kLeastPaceRise, kMostPaceRise);
  pace_kbps_ = bounded(pace_kbps_ * (1 + (full_at_kbps_ == 0 ? 2 * kLeastPaceRise : rise)));
  apply_pace(now);
}

// A slower pace alone would take seconds to empty a deep queue, so video also waits for its length.
void Throttle::begin_trial(Time now, Phase phase, const Evidence& evidence, float expected_loss) {
  const Duration queue = std::max(evidence.delay, Duration{});
  const Duration drain = std::min(queue, kLongestDrain);
  const Time counts_from = now + drain + evidence.round_trip + kReceiptLag;
  phase_ = phase;
  trial_ = {.began = now,
            .counts_from = counts_from,
            .ends = counts_from + (phase == Phase::kSlowing ? kLossCountedFor : Duration{}),
            .queue = queue,
            .delivered_kbps = evidence.delivered_kbps,
            .least_sent_kbps = sent_kbps_,
            .expected_loss = expected_loss};
  crowded_ = crowded_ && evidence.delay >= kOverflowDelay;
  pacer_.hold_until(now + drain);
  apply_pace(now);
}

bool Throttle::judge_queue(Time now, const Evidence& evidence) {
  if (evidence.queue && evidence.delay >= trial_.queue &&
      now - trial_.began < evidence.round_trip + kReviewInterval) {
    // These receipts are still of the time before, and show more of the queue and of the rate.
    trial_.queue = evidence.delay;
    trial_.delivered_kbps = evidence.delivered_kbps;
    const Time drained = trial_.began + std::min(trial_.queue, kLongestDrain);
    pacer_.hold_until(drained);
    trial_.ends = drained + evidence.round_trip + kReceiptLag;
    apply_pace(now);
  }
  const bool shortened = evidence.queue && evidence.delay < trial_.queue / 2;
  if (!shortened && now < trial_.ends) return false;
  const bool backed_off = trial_.least_sent_kbps < kRealBackOff * trial_.delivered_kbps;
  const bool overflowing = recent_.share() >= random_loss_ + kSuspectLoss;
  if (shortened || (!backed_off && overflowing)) {
    convict(now);
    return true;
  }
  if (evidence.queue) share(now);
  end_trial(now);
  return false;
}

bool Throttle::judge_loss(Time now, const Evidence& evidence) {
  if (now >= trial_.counts_from) trial_.during.add(evidence.outcomes);
  if (now < trial_.ends) return false;
  const float excess = suspect_.share() - trial_.expected_loss;
  const float remaining = trial_.during.share() - trial_.expected_loss;
  const bool ended = trial_.during.outcomes > 0 && remaining < excess * kEndedShare;
  const bool at_the_floor = pacer_.kbps() > trial_.delivered_kbps / (1 - trial_.expected_loss);
  if (ended || at_the_floor) {
    random_loss_ = std::min({random_loss_, trial_.during.share(), trial_.expected_loss});
    trial_.expected_loss = random_loss_;
    convict(now);
    return true;
  }
  acquitted_loss_ = std::min(trial_.during.share(), suspect_.share());
  end_trial(now);
  return false;
}

// Where many send through one queue, a trial proves nothing, since the others may keep it full. So
// video gives way at once, and nothing else does.
void Throttle::yield_to_crowd(Time now, const Evidence& evidence) {
  uncrowded_kbps_ = std::max(kbps_, uncrowded_kbps_);
  kbps_ = std::min(kbps_, bounded(std::max(evidence.delivered_kbps * kCrowdCut, essential_kbps_)));
  pacer_.hold_until(now + std::min(evidence.delay, kLongestDrain));
  yielded_at_ = now;
}

// While a queue stands the link is never idle, so what it carried is its rate.
void Throttle::convict(Time now) {
  if (now - std::exchange(convicted_at_, now) > kOneEpisode) {
    former_kbps_ = kbps_;
    former_pace_kbps_ = pace_kbps_;
  }
  uncrowded_kbps_ = 0;
  full_at_kbps_ = std::min(bounded(trial_.delivered_kbps / (1 - trial_.expected_loss)), pace_kbps_);
  pace_kbps_ = bounded(full_at_kbps_ * kCut);
  kbps_ = std::min({kbps_, pace_kbps_, bounded(trial_.delivered_kbps)});
  share_kbps_ = kNoLimit;
  end_trial(now);
}

// Backing off further would only hand the link to a flow that fills whatever it is left.
void Throttle::share(Time now) {
  if (now - convicted_at_ <= kOneEpisode) {
    kbps_ = std::max(kbps_, former_kbps_);
    pace_kbps_ = std::max(pace_kbps_, former_pace_kbps_);
  }
  share_kbps_ = bounded(std::max(kbps_ * kFairShare, trial_.delivered_kbps));
  sent_when_shared_kbps_ = std::max(trial_.delivered_kbps, sent_kbps_);
  queued_at_ = now;
}

void Throttle::end_trial(Time now) {
  phase_ = Phase::kWatching;
  harmed_at_ = kLongAgo;
  suspect_since_ = kNever;
  recent_ = {};
  apply_pace(now);
}

void Throttle::set_rate(Time now, uint32_t kbps, uint32_t pace_kbps) {
  kbps_ = kbps;
  pace_kbps_ = pace_kbps;
  apply_pace(now);
}

void Throttle::apply_pace(Time now) {
  uint32_t kbps = pace_kbps_;
  // A keyframe may briefly go beyond a share, since the flow beside it keeps the queue full anyway.
  if (sharing()) kbps = std::min(kbps, bounded(share_kbps_ * 1.3));
  if (on_trial()) {
    kbps = std::min(kbps, bounded(trial_.delivered_kbps / (1 - trial_.expected_loss) * kCut));
  }
  pacer_.set_rate(now, std::max(kbps, kLeastPaceKbps));
}

}  // namespace lanternhall::flow
