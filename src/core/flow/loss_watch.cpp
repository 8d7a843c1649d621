#include "core/flow/loss_watch.h"

namespace lanternhall::flow {
namespace {

constexpr float kRecentKept = 0.6F;
// If loss comes from an overflow that adds no delay, repair soon drives it well past this. Random
// loss stays where it is.
constexpr float kUsualLoss = 0.1F;
// Loss in bursts swings far above its mean, so loss of up to this many times the known mean is put
// down to it.
constexpr float kSwing = 2;
constexpr Duration kBorneFor = 1s;
constexpr Duration kBurstsBorneFor = 1700ms;
constexpr float kFewestLosses = 24;  // for their end to be more than luck
constexpr uint32_t kReviewsAveraged = 4;
constexpr float kEndedShare = 0.33F;
constexpr float kForgetting = 0.005F;
constexpr float kRandomWeight = 0.07F;
constexpr float kMostRandom = 0.35F;
constexpr float kFlood = 0.5F;
constexpr int32_t kFewestToJudge = 8;
constexpr uint32_t kHeavyReviews = 3;
constexpr float kLossyLink = 0.06F;

}  // namespace

void LossWatch::count(Time now, const Evidence& evidence) {
  const Outcomes& outcomes = evidence.outcomes;
  behind_a_queue_ = evidence.delay >= kOverflowDelay || (behind_a_queue_ && under_suspicion());
  lossy_ = !behind_a_queue_ && std::max(random_, evidence.return_loss) >= kLossyLink;
  outcomes.add_to(recent_, kRecentKept);
  if (outcomes.arrived + outcomes.lost >= kFewestToJudge) {
    heavy_reviews_ = outcomes.lost > outcomes.arrived ? heavy_reviews_ + 1 : 0;
  } else if (recent() < kFlood) {
    heavy_reviews_ = 0;
  }
  flooded_since_ = recent() > kFlood ? std::min(flooded_since_, now) : kNever;
}

bool LossWatch::flooded(Time now) const { return now - kBorneFor >= flooded_since_; }

bool LossWatch::pouring() const { return !lossy_ && heavy_reviews_ >= kHeavyReviews; }

// While there is a queue, loss on the way back is no evidence of random loss, since that way may
// pass through the same queue.
std::optional<float> LossWatch::suspect(Time now, const Evidence& evidence) {
  const float loss = recent();
  const bool delayed = behind_a_queue_;
  if (!delayed) {
    random_ =
        std::min(random_ + std::min(loss - random_, kSuspectLoss) * kRandomWeight, kMostRandom);
  }
  acquitted_ -= std::max(acquitted_ - loss, 0.F) * kForgetting;
  const float known = delayed ? random_ : evidence.return_loss;
  // The allowance is capped, since twice a heavy loss would excuse the loss of nearly everything.
  const float swing = std::min(kSwing * known, std::max(known, kFlood));
  const float explained =
      std::max({acquitted_, swing, delayed ? 0 : kUsualLoss, evidence.excused_loss});
  if (loss < explained + kSuspectLoss) {
    suspect_since_ = kNever;
    return std::nullopt;
  }
  if (!under_suspicion()) {
    suspect_since_ = now;
    suspected_ = on_trial_ = {};
    reviews_ = 0;
  }
  evidence.outcomes.add_to(suspected_);
  delivered_kbps_ +=
      (evidence.delivered_kbps - delivered_kbps_) / std::min(++reviews_, kReviewsAveraged);
  const Duration borne_for = delayed ? kBorneFor / 2 : lossy_ ? kBurstsBorneFor : kBorneFor;
  const bool lasted = pouring() || now - suspect_since_ >= borne_for;
  if (!lasted || suspected_.lost < kFewestLosses) return std::nullopt;
  return std::min(std::max(acquitted_, known), kFlood);
}

bool LossWatch::ended_by_trial(float expected) {
  const float remaining = on_trial_.share();
  const bool ended = on_trial_.outcomes > 0 &&
                     remaining - expected < (suspected_.share() - expected) * kEndedShare;
  if (ended) {
    random_ = std::min({random_, remaining, expected});
  } else {
    acquitted_ = std::min(remaining, suspected_.share());
  }
  return ended;
}

void LossWatch::start_afresh() {
  suspect_since_ = kNever;
  recent_ = {};
  heavy_reviews_ = 0;
}

}  // namespace lanternhall::flow
