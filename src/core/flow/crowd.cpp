#include "core/flow/crowd.h"

#include <cmath>

namespace lanternhall::flow {
namespace {

constexpr double kCut = 0.8;
constexpr Duration kSettles = 500ms;
constexpr Duration kShowsWithin = 2s;          // beyond the time that the queue takes to drain
constexpr Duration kLongerThanABurst = 700ms;  // a keyframe overflows a queue that others keep full
constexpr double kModestBeyondShare = 1.6;
constexpr Duration kForeignFor = 2s;
constexpr Duration kRemembered = 5s;
constexpr Duration kWaryFor = 30s;
constexpr Duration kRest = 1s;
constexpr Duration kDoublesIn = 800ms;
// Enough for the audio of any children, which pictures must not make wait.
constexpr double kPaceBeyondKbps = 1500;
constexpr double kPaceBeyondShare = 1.3;
constexpr double kOnePictureKbps = 1000;  // a smaller rise would try nothing
constexpr double kLiftedAtKbps = 50'000;

}  // namespace

uint32_t Crowd::pace_kbps() const {
  if (kbps_ == kNoLimit) return kNoLimit;
  return static_cast<uint32_t>(kbps_ * kPaceBeyondShare + kPaceBeyondKbps);
}

bool Crowd::remembered(Time now) const { return now < remembered_until_; }

bool Crowd::may_return(Time now) const { return now < remembered_until_ + kWaryFor; }

void Crowd::on_seen(Time now) { remembered_until_ = now + kRemembered; }

// If the whole call would fit in this peer's link, it is unlikely to be the cause of the queue, and
// no trial is made.
bool Crowd::share_if_foreign(Time now, const Evidence& evidence, bool overflows,
                             uint32_t share_kbps) {
  overflowing_since_ = overflows ? std::min(overflowing_since_, now) : kNever;
  if (overflowing_since_ <= now - kLongerThanABurst) {
    foreign_until_ = spared_until_ = kLongAgo;
    return false;
  }
  const bool modest = evidence.call_kbps.value_or(kNoLimit) <= share_kbps * kModestBeyondShare &&
                      now - gave_way_at_ > kRemembered;
  if (modest) spared_until_ = now + kForeignFor;
  const bool in_vain = now >= shows_at_ && evidence.delay > first_delay_ / 2;
  if (in_vain || now < foreign_until_) {
    foreign_until_ = now + kForeignFor;
  } else if (now >= spared_until_ || evidence.delay >= kUnbearableQueue) {
    return false;
  }
  shows_at_ = kNever;
  shares_until_ = now + kForeignFor;
  kbps_ = share_kbps;
  return true;
}

void Crowd::on_loss(Time now) { shows_at_ = std::max(shows_at_, now + kRest); }

bool Crowd::give_way(Time now, const Evidence& evidence, double essential_kbps) {
  if (now - gave_way_at_ < kSettles) return false;
  gave_way_at_ = now;
  shares_until_ = kLongAgo;
  if (shows_at_ == kNever) {
    shows_at_ = now + evidence.delay + kShowsWithin;
    first_delay_ = evidence.delay;
  }
  const double kbps = std::max(evidence.delivered_kbps * kCut, essential_kbps);
  kbps_ = std::min(kbps_, static_cast<uint32_t>(kbps));
  return true;
}

void Crowd::relax(Time now, Duration span, uint32_t own_kbps) {
  shows_at_ = kNever;
  if (kbps_ == kNoLimit || now - gave_way_at_ < kRest) return;
  const double growth = std::exp2(std::min(to_ms(span) / to_ms(kDoublesIn), 1.));
  const double kbps = (kbps_ + kOnePictureKbps) * growth - kOnePictureKbps;
  kbps_ = kbps < std::min<double>(own_kbps, kLiftedAtKbps) ? static_cast<uint32_t>(kbps) : kNoLimit;
}

}  // namespace lanternhall::flow
