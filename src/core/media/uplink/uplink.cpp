#include "core/media/uplink/uplink.h"

namespace lanternhall::media {
namespace {

// With no claim: a figure that nearly every link has, and a pace that holds no speaker back.
constexpr uint32_t kUnknownKbps = 2500;
constexpr uint32_t kUnknownPaceKbps = 20'000;
constexpr uint32_t kUnknownCeilingKbps = 200'000;
constexpr uint32_t kLeastKbps = 100;
constexpr uint32_t kMostKbps = 10'000'000;

constexpr uint32_t kReviewsToConvict = 2;
constexpr double kCut = 0.92;
constexpr Duration kSettleTime = 850ms;  // until reports show what a cut did
// The pacer keeps the queue out of the modem, so a backlog here is the only sign of overload.
constexpr uint32_t kReviewsToShed = 4;
// Trying a faster pace puts audio behind a queue in the modem. A new speaker or a change of host
// fills the uplink for less than this, so only a load that the tree has not shed is worth the try.
constexpr uint32_t kReviewsToTryFaster = 8;
// As in CUBIC (RFC 9438), it rises slowest near where the link was last found to end.
constexpr double kShareOfDistance = 1. / 3;
constexpr double kLeastPaceRise = 0.01;
constexpr double kMostPaceRise = 0.1;
constexpr float kCalmLossWeight = 0.15F;
constexpr float kLossMargin = 0.05F;
constexpr float kMostLossStep = 0.2F;  // an overflow may show as loss before it shows as delay
constexpr float kMostCalmLoss = 0.35F;
// Beyond this share of the pace, the wait behind redundancy costs more time than it saves.
constexpr double kFullUse = 0.8;
constexpr float kScarcityRise = 2;
constexpr float kScarcityFall = 0.7F;
constexpr float kMostScarcity = 2048;
constexpr double kProbeTrust = 0.9;
constexpr double kProbeNoise = 1.25;  // jitter alone can make a train look this much faster
constexpr double kPaceShare = 0.96;   // control traffic is not paced
constexpr double kDeepestRefutation = 0.4;
constexpr uint32_t kMostProbeGain = 4;

uint32_t bounded(double kbps) {
  return static_cast<uint32_t>(std::clamp<double>(kbps, kLeastKbps, kMostKbps));
}

}  // namespace

Uplink::Uplink(uint32_t claimed_kbps)
    : ceiling_kbps_(claimed_kbps == 0 ? kUnknownCeilingKbps : std::min(claimed_kbps, kMostKbps)),
      kbps_(claimed_kbps == 0 ? kUnknownKbps : ceiling_kbps_),
      pace_kbps_(claimed_kbps == 0 ? kUnknownPaceKbps : bounded(claimed_kbps * kPaceShare)),
      limit_kbps_(claimed_kbps),
      measured_(claimed_kbps != 0) {}

bool Uplink::review(Time now, const UplinkEvidence& evidence) {
  const double use = static_cast<double>(bytes_) * 8 / to_ms(now - last_review_) / pace_kbps_;
  bytes_ = 0;
  last_review_ = now;
  nearly_full_ = use > kFullUse;
  if (evidence.saturated) last_saturated_ = now;
  saturated_reviews_ = evidence.saturated ? saturated_reviews_ + 1 : 0;
  // A review misses what went to children that have just left, so the best one counts.
  saturated_kbps_ = evidence.saturated ? std::max(saturated_kbps_, evidence.delivered_kbps) : 0;
  const bool full = nearly_full_ || evidence.congested();
  scarcity_ = std::clamp(scarcity_ * (full ? kScarcityRise : kScarcityFall), 1.F, kMostScarcity);
  if (review_trial(now, evidence)) return true;
  if (evidence.reporting_hops == 0) return false;

  if (!evidence.congested()) {
    congested_reviews_ = 0;
    best_ = {};
    if (now < settles_) return false;
    review_calm(evidence);
    return saturated_reviews_ >= kReviewsToShed && lower_to(saturated_kbps_);
  }
  // A slower pace alone would take seconds to empty a deep queue, and audio waits in it.
  const Duration drain = std::min(evidence.queue, kLongestQueue);
  if (now >= settles_) busy_until_ = std::max(busy_until_, now + drain);
  // The first review began before the queue did. Later ones may miss children that have just left.
  if (++congested_reviews_ < kReviewsToConvict) return false;
  if (evidence.delivered_kbps > best_.delivered_kbps) best_ = evidence;
  if (now < settles_) return false;
  cut(now, best_.delivered_kbps);
  settles_ += drain;
  best_ = evidence;
  return true;
}

bool Uplink::review_trial(Time now, const UplinkEvidence& evidence) {
  if (trial_.pace_kbps()) saturated_reviews_ = 0;  // the backlog is the trial's doing
  if (now < settles_) trial_.abandon();
  const std::optional<LossTrial::Overflow> overflow = trial_.review(evidence);
  trial_kbps_ = bounded(trial_.pace_kbps().value_or(kMostKbps));
  if (!overflow) return false;
  calm_loss_ = std::min(calm_loss_, overflow->random_loss);
  cut(now, overflow->delivered_kbps);
  return true;
}

void Uplink::review_calm(const UplinkEvidence& evidence) {
  const uint32_t outcomes = evidence.arrived + evidence.lost;
  if (outcomes == 0) return;
  const float excess =
      static_cast<float>(evidence.lost) / static_cast<float>(outcomes) - calm_loss_;
  if (saturated_reviews_ >= kReviewsToTryFaster && evidence.strained_hops == 0 &&
      excess < kLossMargin) {
    // The link takes all that the pacer gives it.
    const double distance = std::abs(1 - 1. * limit_kbps_ / pace_kbps_);
    const double rise = std::clamp(distance * kShareOfDistance, kLeastPaceRise, kMostPaceRise);
    pace_kbps_ = bounded(pace_kbps_ * (1 + rise));
  }
  calm_loss_ =
      std::min(calm_loss_ + std::min(excess, kMostLossStep) * kCalmLossWeight, kMostCalmLoss);
}

// Receivers can count only on what reached them, after loss. True if that is less than was thought.
bool Uplink::lower_to(double delivered_kbps) {
  const uint32_t before = kbps_;
  kbps_ = std::min({kbps_, pace_kbps_, bounded(delivered_kbps)});
  measured_ = true;
  return kbps_ < before;
}

// While a queue stands the link is never idle, so what it carried is its rate.
void Uplink::cut(Time now, double delivered_kbps) {
  settles_ = now + kSettleTime;
  const double carried_kbps = delivered_kbps / (1 - calm_loss_);
  limit_kbps_ = bounded(std::min<double>(carried_kbps, pace_kbps_));
  pace_kbps_ = bounded(limit_kbps_ * kCut);
  lower_to(delivered_kbps);
}

// A busy machine can slow any train, so a deeper cut waits for media to confirm it.
void Uplink::on_claim_refuted(uint32_t kbps) {
  const uint32_t found = bounded(std::max(kbps * kPaceShare, ceiling_kbps_ * kDeepestRefutation));
  pace_kbps_ = std::min(pace_kbps_, found);
  kbps_ = std::min(kbps_, found);
}

bool Uplink::would_quicken(uint32_t kbps) const {
  return measured_ && beats_pace(kbps * kProbeTrust);
}

bool Uplink::beats_pace(double kbps) const { return kbps > pace_kbps_ * kProbeNoise; }

void Uplink::on_probe_result(uint32_t kbps) {
  const double trusted_kbps = std::min<double>(kbps * kProbeTrust, kbps_ * kMostProbeGain);
  const uint32_t found = bounded(trusted_kbps * (1 - calm_loss_));
  // A probe can be held back by its receiver, so it lowers nothing but the first guess.
  if (found > kbps_ || !measured_) kbps_ = std::min(found, ceiling_kbps_);
  if (!measured_) {
    pace_kbps_ = bounded(kbps);
  } else if (beats_pace(trusted_kbps)) {
    pace_kbps_ = bounded(trusted_kbps);
  }
  pace_kbps_ = std::max(pace_kbps_, bounded(kbps_ * kPaceShare));
  measured_ = true;
}

}  // namespace lanternhall::media
