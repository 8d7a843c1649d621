#include "core/flow/least_pace.h"

#include "core/flow/delay_meter.h"

namespace lanternhall::flow {
namespace {

// Audio is late behind this, so holding it back costs nothing that could have been played.
constexpr Duration kSpoilingQueue = 350ms;
constexpr Duration kLongerThanAStall = 1s;
constexpr double kExcess = 1.05;
constexpr double kFewestKbps = 20;
constexpr double kShareThatDrains = 0.4;
constexpr double kCut = 0.9;
constexpr Duration kDrained = 150ms;
constexpr Duration kReceiptLag = 500ms;
constexpr Duration kRestAfterAcquittal = 20s;
// Slowly near the rate that was found, and quickly once the link has plainly changed.
constexpr double kSlowRise = 1.01;
constexpr double kQuickRise = 1.1;
constexpr double kFullUse = 0.9;
constexpr Duration kChangedAfter = 3s;  // doubled for each relapse
constexpr int kMostRelapses = 3;
constexpr Duration kRelapseWithin = 15s;

}  // namespace

std::optional<uint32_t> LeastPace::lowered_kbps() const {
  if (!kbps_) return std::nullopt;
  return static_cast<uint32_t>(*kbps_ * (drained_by_ ? kShareThatDrains : kCut));
}

void LeastPace::review(Time now, const Evidence& evidence, double essential_kbps,
                       float random_loss) {
  if (!kbps_) return watch(now, evidence, essential_kbps, random_loss);
  if (drained_by_) return judge_drain(now, evidence.queue.value_or(kSpoilingQueue));
  if (!evidence.queue) return;
  if (*evidence.queue >= kStandingQueue) queued_at_ = now;
  if (*evidence.queue >= kUnbearableQueue) return begin_drain(now, evidence, random_loss);
  if (*evidence.queue >= kStandingQueue) {
    const double carried_kbps = evidence.delivered_kbps / (1 - random_loss);
    kbps_ = std::max(std::clamp(carried_kbps, *kbps_ * kCut, *kbps_), kFewestKbps);
    return;
  }
  raise(now, *kbps_, essential_kbps);
}

// The usual pace brings back video and the backup's copy, which may be all that did not fit.
void LeastPace::raise(Time now, double kbps, double essential_kbps) {
  if (now - queued_at_ >= kChangedAfter * (1 << relapses_)) {
    kbps_ = kbps * kQuickRise;
  } else if (essential_kbps >= kbps * kCut * kFullUse) {
    kbps_ = kbps * kSlowRise;
  }
  if (kbps * kCut < kUsualKbps) return;
  kbps_.reset();
  lifted_at_ = now;
}

void LeastPace::on_overload(Time now, double carried_kbps) {
  if (kbps_ || carried_kbps >= kUsualKbps) return;
  note_relapse(now);
  kbps_ = std::max(carried_kbps, kFewestKbps);
  queued_at_ = now;
}

void LeastPace::note_relapse(Time now) {
  relapses_ = now - lifted_at_ < kRelapseWithin ? std::min(relapses_ + 1, kMostRelapses) : 0;
}

// So few datagrams tell a rate only over several reviews.
void LeastPace::watch(Time now, const Evidence& evidence, double essential_kbps,
                      float random_loss) {
  if (!evidence.queue) return;
  if (*evidence.queue < kSpoilingQueue || now < rests_until_) {
    flooded_since_ = kNever;
    return;
  }
  if (flooded_since_ == kNever) {
    flooded_since_ = now;
    flood_sent_kbps_ = flood_delivered_kbps_ = 0;
    flood_reviews_ = 0;
  }
  flood_sent_kbps_ += essential_kbps;
  flood_delivered_kbps_ += evidence.delivered_kbps;
  ++flood_reviews_;
  if (now - flooded_since_ < kLongerThanAStall) return;
  flooded_since_ = kNever;
  Evidence mean = evidence;
  mean.delivered_kbps = flood_delivered_kbps_ / flood_reviews_;
  const double carried_kbps = mean.delivered_kbps / (1 - random_loss);
  // An excess that has ended since leaves a queue that drains by itself.
  const double sent_kbps = std::min(flood_sent_kbps_ / flood_reviews_, essential_kbps);
  if (carried_kbps < kUsualKbps && sent_kbps > carried_kbps * kExcess) {
    note_relapse(now);
    begin_drain(now, mean, random_loss);
  }
}

void LeastPace::begin_drain(Time now, const Evidence& evidence, float random_loss) {
  const double carried_kbps = std::max(evidence.delivered_kbps / (1 - random_loss), kFewestKbps);
  kbps_ = kbps_ ? std::clamp(carried_kbps, *kbps_ * kCut * kCut, *kbps_) : carried_kbps;
  drained_by_ =
      now + 3 * evidence.queue.value_or(kSpoilingQueue) + evidence.round_trip + kReceiptLag;
}

// A queue that stays is someone else's.
void LeastPace::judge_drain(Time now, Duration queue) {
  queued_at_ = now;
  if (queue >= kDrained && now < drained_by_) return;
  drained_by_.reset();
  if (queue < kDrained) return;
  kbps_.reset();
  rests_until_ = now + kRestAfterAcquittal;
}

}  // namespace lanternhall::flow
