#include "core/media/hop/hop_path.h"

namespace lanternhall::media {
namespace {

constexpr float kMostLossPlannedFor = 0.5F;
// A loss shows when the next datagram arrives, and its first report may be lost too.
constexpr Duration kNoticeTime = 15ms;
// This much of a player's buffer is kept for jitter, for the tries of each round, and for repair on
// other hops.
constexpr Duration kBufferKept = 60ms;
// Time for enough outcomes to tell the loss by, and for a new root's children to come.
constexpr Duration kYouth = 700ms;
constexpr Duration kOverdueAfter = kFeedReports.troubled + 60ms;
constexpr float kLossThatKeepsReportsComing = 0.04F;
constexpr Duration kSilence = 220ms;  // beyond the usual wait for a report

}  // namespace

HopPath::HopPath(Time now, const Contact* contact, const ReportPace& pace)
    : silence_(pace.calm + kSilence) {
  if (contact != nullptr) {
    follow(*contact);
    loss_ = flow::LossModel(contact->loss);
  }
  last_report_ = now + round_trip_;
}

void HopPath::expect(Time now, float loss, const Audience& audience) {
  expected_loss_ = loss;
  expected_audience_ = audience;
  young_until_ = now + kYouth;
}

void HopPath::follow(const Contact& contact) {
  round_trip_ = contact.round_trip;
  least_round_trip_ = contact.least_round_trip;
  congested_ = contact.congested;
  thin_ = contact.limit_kbps < kThinKbps;
  message_bytes_ = contact.message_bytes;
}

void HopPath::on_report(Time now, const Report& report) {
  reordering_ = report.reordering;
  audience_ = report.audience;
  last_report_ = now;
}

bool HopPath::overdue(Time now) const {
  return now - last_report_ > kOverdueAfter && loss() > kLossThatKeepsReportsComing && !bursty();
}

Duration HopPath::round() const { return round_trip_ + reordering_ + kNoticeTime; }

float HopPath::loss_to_plan_for(Time now) const {
  return std::min(std::max(loss(), now < young_until_ ? expected_loss_ : 0), kMostLossPlannedFor);
}

Odds HopPath::audio_odds(Time now, Time born, Duration usual_age) const {
  const Duration played = usual_age + one_way() + audience_.reach + kPlayoutBuffer - kBufferKept;
  Odds audio = odds(now, born + std::min(played, kPlayable));
  audio.loss = loss_to_plan_for(now);
  // A backup root has no listeners of its own. But when it takes over, everyone needs what it was
  // sent.
  audio.listeners = std::max(audience_.listeners, expected_audience_.listeners);
  return audio;
}

Odds HopPath::picture_odds(Time now, Time born) const {
  const bool young = now < young_until_;
  const Audience expected = young ? expected_audience_ : Audience{};
  const Duration reach = std::max(audience_.reach, expected.reach);
  Odds picture = odds(now, born + kPlayable - (reach - audience_.reach));
  picture.loss = loss_to_plan_for(now);
  if (overdue(now)) picture.later_rounds = 0;
  picture.listeners = std::max(audience_.listeners, expected.listeners);
  picture.age = now - born + one_way() + reach;
  picture.round = round();
  return picture;
}

Odds HopPath::odds(Time now, Time due) const {
  const Duration slack = due - now - one_way() - audience_.reach;
  const auto rounds = slack / round();
  return {.loss = std::min(loss(), kMostLossPlannedFor),
          .later_rounds = static_cast<int>(std::max<int64_t>(rounds, 0)),
          .listeners = audience_.listeners};
}

}  // namespace lanternhall::media
