#include "core/flow/ascent.h"

#include <utility>

namespace lanternhall::flow {
namespace {

constexpr double kTrust = 0.9;
constexpr double kNoise = 1.15;  // jitter alone can make a train look this much faster
constexpr double kFirstAim = 1.4;
constexpr double kAimGrowth = 2.5;
// A burst may go this much faster than what is vouched for, if trains did.
constexpr double kPaceBeyondVouched = 3;
constexpr double kFirstStep = 0.25;
constexpr double kSameLimitWithin = 1.3;

constexpr Duration kAnswerTime = 500ms;
constexpr Duration kShortestPause = 300ms;
constexpr Duration kConfirmedAfter = 1s;
constexpr Duration kPauseAfterTrouble = 2s;
constexpr Duration kTroubleRemembered = 30s;
constexpr Duration kRelapseWithin = 10s;
constexpr Duration kSettledPausePerCar = 4s;  // about 2 kbit/s

}  // namespace

size_t Ascent::train_due(Time now, const Throttle& throttle, uint32_t enough_kbps) const {
  if (now < next_ || throttle.congested()) return 0;
  const double most_kbps = std::min<double>(enough_kbps, ceiling_kbps_ * kTrust);
  if (measured_ && throttle.kbps() >= most_kbps) return 0;
  const double aim_kbps = aim_kbps_ != 0 ? aim_kbps_ : throttle.kbps() * kFirstAim;
  return train_length_for(static_cast<uint32_t>(std::min<double>(aim_kbps, ceiling_kbps_)));
}

void Ascent::on_train_sent(Time now, size_t length, Duration round_trip, Random& random) {
  length_ = length;
  next_ = now + round_trip + random.jittered(2 * kAnswerTime);
}

void Ascent::on_result(Time now, const TrainResult& result, Throttle& throttle, Random& random) {
  const size_t length = std::exchange(length_, 0);
  if (length == 0 || throttle.congested()) return;
  if (std::exchange(aim_kbps_, 0) == 0) {
    // A slow receiver can hold a train back, so a series lowers nothing but a guess.
    floor_kbps_ = measured_ ? throttle.kbps() : 0;
    floor_pace_kbps_ = measured_ ? throttle.pace_kbps() : 0;
  }
  measured_ = true;
  const size_t reached = std::min<size_t>(result.reached, length);
  const double read_kbps = result.kbps * kTrust;
  const double vouched_kbps =
      reached * 10 > kLongestTrain * 9 ? read_kbps : rate_vouched_by(reached);
  double most_kbps = ceiling_kbps_;
  if (step_) most_kbps = std::min(most_kbps, floor_kbps_ * (1 + *step_));

  const double carried_kbps = std::min(read_kbps, vouched_kbps);
  const double found_kbps = std::min(carried_kbps * (1 - throttle.random_loss()), most_kbps);
  const bool gained = found_kbps > floor_kbps_ * kNoise;
  const double pace_kbps =
      std::min(result.kbps * 0.96, step_ ? most_kbps / kTrust : carried_kbps * kPaceBeyondVouched);
  throttle.set_rate(now, gained ? static_cast<uint32_t>(found_kbps) : floor_kbps_,
                    std::max(gained ? static_cast<uint32_t>(pace_kbps) : 0, floor_pace_kbps_));

  const bool more_to_find = read_kbps > vouched_kbps * kNoise && found_kbps < most_kbps;
  if (more_to_find && reached * 4 > length * 3) {
    aim_kbps_ = static_cast<uint32_t>(std::min<double>(result.kbps, vouched_kbps * kAimGrowth));
    next_ = now;
    return;
  }
  if (step_ && gained) *step_ *= 2;
  if (found_kbps < most_kbps && throttle.kbps() * kSameLimitWithin > cut_from_kbps_) step_.reset();
  // A second series, with another timekeeper, confirms the first. A cut may be undone at any time.
  if (throttle.kbps() * kSameLimitWithin > cut_from_kbps_ && !step_) cut_from_kbps_ = 0;
  const Duration since_cut = cut_from_kbps_ != 0 ? now - cut_at_ : now - kLongAgo;
  Duration pause = std::max(since_cut / 4, kShortestPause);
  if (since_cut < kTroubleRemembered) pause = std::min(pause, kPauseAfterTrouble);
  const Duration settled = kSettledPausePerCar * static_cast<int>(length);
  next_ = now + random.jittered(std::min(step_ ? std::max(pause, kConfirmedAfter) : pause,
                                         gained ? kConfirmedAfter : settled));
}

// The first train comes at once, since the queue may have been a passing one of someone else's.
void Ascent::on_cut(Time now, uint32_t before_kbps, const Throttle& throttle, Random& random) {
  const auto [low, high] = std::minmax({throttle.kbps(), cut_to_kbps_});
  const bool relapse =
      throttle.crowded() || (now - cut_at_ < kRelapseWithin && high < low * kSameLimitWithin);
  step_ = relapse ? std::optional(kFirstStep) : std::nullopt;
  cut_at_ = now;
  cut_from_kbps_ = std::max(cut_from_kbps_, before_kbps);
  cut_to_kbps_ = throttle.kbps();
  measured_ = true;
  length_ = aim_kbps_ = 0;
  next_ = now + (relapse ? random.jittered(kPauseAfterTrouble) : Duration{});
}

void Ascent::settle(Time now, Random& random) {
  next_ = now + random.jittered(kSettledPausePerCar * 32);
}

}  // namespace lanternhall::flow
