#include "core/media/uplink.h"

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
constexpr double kDeepestCut = 0.3;
constexpr Duration kSettleTime = 400ms;  // until reports show what a cut did
constexpr double kPaceRise = 1.1;
constexpr float kCalmLossWeight = 0.15F;
constexpr float kLossMargin = 0.05F;
constexpr double kProbeTrust = 0.9;
constexpr uint32_t kMostProbeGain = 4;

uint32_t bounded(double kbps) {
  return static_cast<uint32_t>(std::clamp<double>(kbps, kLeastKbps, kMostKbps));
}

}  // namespace

Uplink::Uplink(uint32_t claimed_kbps)
    : ceiling_kbps_(claimed_kbps == 0 ? kUnknownCeilingKbps : std::min(claimed_kbps, kMostKbps)),
      kbps_(claimed_kbps == 0 ? kUnknownKbps : ceiling_kbps_),
      pace_kbps_(claimed_kbps == 0 ? kUnknownPaceKbps : bounded(claimed_kbps)),
      measured_(claimed_kbps != 0) {}

bool Uplink::review(Time now, const UplinkEvidence& evidence) {
  const double sent_kbps = static_cast<double>(bytes_) * 8 / to_ms(now - last_review_);
  bytes_ = 0;
  last_review_ = now;
  const uint32_t outcomes = evidence.arrived + evidence.lost;
  if (outcomes == 0 || now < settles_) return false;
  const float loss = static_cast<float>(evidence.lost) / static_cast<float>(outcomes);

  if (!evidence.congested()) {
    if (evidence.saturated && evidence.queueing_hops == 0 && loss < calm_loss_ + kLossMargin) {
      pace_kbps_ = bounded(pace_kbps_ * kPaceRise);  // the link takes all that the pacer gives it
    }
    calm_loss_ += (loss - calm_loss_) * kCalmLossWeight;
    congested_reviews_ = 0;
    carried_kbps_ = 0;
    return false;
  }

  // While a queue stands the link is never idle, so what it carried is its rate.
  const double passed = std::min(1.0, (1.0 - loss) / std::max(1.0 - calm_loss_, 0.1));
  carried_kbps_ = std::max(carried_kbps_, sent_kbps * passed);
  if (++congested_reviews_ < kReviewsToConvict) return false;
  const double rate = std::clamp<double>(carried_kbps_, sent_kbps * kDeepestCut, kMostKbps);
  pace_kbps_ = bounded(std::min<double>(rate, pace_kbps_) * kCut);
  kbps_ = std::min(kbps_, pace_kbps_);
  congested_reviews_ = 0;
  carried_kbps_ = 0;
  settles_ = now + kSettleTime;
  return true;
}

void Uplink::on_probe_result(uint32_t kbps) {
  const uint32_t found = bounded(std::min<double>(kbps * kProbeTrust, kbps_ * kMostProbeGain));
  // A probe can be held back by its receiver, so it lowers nothing but the first guess.
  if (found > kbps_ || !measured_) kbps_ = std::min(found, ceiling_kbps_);
  pace_kbps_ = measured_ ? std::max(pace_kbps_, kbps_) : bounded(kbps);
  measured_ = true;
}

}  // namespace lanternhall::media
