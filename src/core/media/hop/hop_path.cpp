#include "core/media/hop/hop_path.h"

namespace lanternhall::media {
namespace {

constexpr uint32_t kFirstLossWeight = 12;
constexpr uint32_t kLossWeight = 192;
// A quicker average lifts the slow one when loss sets in, once it is beyond its own noise.
constexpr float kRecentLossWeight = 1.F / 24;
constexpr float kRecentLossNoise = 0.12F;
constexpr float kNegligibleLoss = 1e-4F;
// Redundancy sent back to back is no help against an outage, so a long run counts as a short one.
constexpr uint32_t kLongestCountedRun = 3;
constexpr float kOutageWeight = 1.F / 1024;
constexpr float kBurstyShare = 0.04F;
constexpr float kMostLossPlannedFor = 0.5F;
// A loss shows when the next datagram arrives, and its first report may be lost too.
constexpr Duration kNoticeTime = 15ms;
constexpr Duration kSilence = 220ms;  // beyond the usual wait for a report

}  // namespace

HopPath::HopPath(Time now, const Contact* contact, const ReportPace& pace)
    : silence_(pace.calm + kSilence) {
  if (contact != nullptr) {
    follow(*contact);
    loss_ = contact->loss;
  }
  last_report_ = now + round_trip_;
}

void HopPath::follow(const Contact& contact) {
  round_trip_ = contact.round_trip;
  congested_ = contact.congested;
  message_bytes_ = contact.message_bytes;
}

void HopPath::on_report(Time now, const Report& report) {
  reordering_ = report.reordering;
  audience_ = report.audience;
  last_report_ = now;
}

void HopPath::on_outcome(bool lost) {
  lost_in_a_row_ = lost ? lost_in_a_row_ + 1 : 0;
  const bool in_outage = lost_in_a_row_ > kLongestCountedRun;
  outage_share_ += ((in_outage ? 1.F : 0.F) - outage_share_) * kOutageWeight;
  if (outage_share_ < kNegligibleLoss) outage_share_ = 0;
  if (in_outage) return;
  outcomes_ = std::min(outcomes_ + 1, kLossWeight - kFirstLossWeight);
  loss_ += ((lost ? 1.F : 0.F) - loss_) / static_cast<float>(kFirstLossWeight + outcomes_);
  recent_loss_ += ((lost ? 1.F : 0.F) - recent_loss_) * kRecentLossWeight;
  loss_ = std::max(loss_, recent_loss_ - kRecentLossNoise);
  if (loss_ < kNegligibleLoss) loss_ = recent_loss_ = 0;
}

// Independent loss makes long runs too, but only as many as its rate explains.
bool HopPath::bursty() const { return outage_share_ > kBurstyShare + loss_ * loss_ * loss_; }

Odds HopPath::odds(Time now, Time due) const {
  const Duration slack = due - now - one_way() - audience_.reach;
  const auto rounds = slack / (round_trip_ + reordering_ + kNoticeTime);
  return {.loss = std::min(loss_, kMostLossPlannedFor),
          .later_rounds = static_cast<int>(std::max<int64_t>(rounds, 0)),
          .listeners = audience_.listeners};
}

}  // namespace lanternhall::media
