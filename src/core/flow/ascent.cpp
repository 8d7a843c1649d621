#include "core/flow/ascent.h"

#include <utility>

namespace lanternhall::flow {
namespace {

constexpr double kTrust = 0.9;
constexpr double kNoise = 1.15;  // jitter alone can make a train look this much faster
constexpr double kFirstAim = 1.4;
constexpr double kAimGrowth = 2.5;
// The pace of a burst may be this many times the proven rate, if trains have arrived that fast.
constexpr double kPaceBeyondProven = 3;
constexpr double kFirstStep = 0.25;
constexpr double kSameLimitWithin = 1.3;

constexpr Duration kAnswerTime = 1s;
constexpr Duration kShortestPause = 300ms;
constexpr Duration kConfirmedAfter = 1s;  // long enough for a rate that is too high to show
constexpr Duration kPauseAfterTrouble = 2s;
constexpr Duration kTroubleRemembered = 30s;
constexpr Duration kRelapseWithin = 10s;
constexpr Duration kSettledPausePerCar = 4s;  // about 2 kbit/s
constexpr Duration kSettledPause = 128s;

}  // namespace

std::optional<TrainShape> Ascent::train_due(Time now, const Throttle& throttle,
                                            uint32_t enough_kbps) const {
  if (now < next_ || throttle.congested() || throttle.crowded()) return std::nullopt;
  const double most_kbps = std::min<double>(enough_kbps, ceiling_kbps_ * kTrust);
  if (measured_ && throttle.kbps() >= most_kbps) return std::nullopt;
  const double aim_kbps = aim_kbps_ != 0 ? aim_kbps_
                                         : std::max(throttle.kbps() * kFirstAim,
                                                    throttle.kbps() + step_kbps_.value_or(0));
  return TrainShape::to_prove(
      std::min<double>({aim_kbps, 1. * ceiling_kbps_, enough_kbps * kNoise}));
}

void Ascent::on_train_sent(Time now, TrainShape shape, Duration round_trip, Random& random) {
  awaited_ = shape;
  next_ = now + round_trip + random.jittered(kAnswerTime);
}

bool Ascent::on_result(Time now, const TrainResult& result, Throttle& throttle, Random& random) {
  const std::optional<TrainShape> shape = std::exchange(awaited_, std::nullopt);
  if (!shape || throttle.on_trial()) return false;
  // A slow receiver can hold a train back, so a series of trains never lowers a rate that was
  // measured, only one that was guessed.
  const uint32_t aim_kbps = std::exchange(aim_kbps_, 0);
  if (aim_kbps == 0) floor_ = measured_ ? throttle.rate() : Throttle::Rate{};
  measured_ = true;

  const size_t reached = std::min<size_t>(result.reached, shape->cars);
  const double read_kbps = result.kbps * kTrust;
  const bool outlasts_any_bucket = reached * 10 > kLongestTrain * 9;
  const double carried_kbps =
      outlasts_any_bucket
          ? read_kbps
          : std::min(read_kbps, TrainShape{reached, shape->car_bytes}.proven_kbps());
  const double most_kbps =
      std::min<double>(ceiling_kbps_, step_kbps_ ? floor_.kbps + *step_kbps_ : kNoLimit);
  const double found_kbps = std::min(carried_kbps * (1 - throttle.loss().random()), most_kbps);
  const double pace_kbps = std::min<double>(
      result.kbps, step_kbps_ ? most_kbps / kTrust : carried_kbps * kPaceBeyondProven);
  const bool gained = found_kbps > floor_.kbps * kNoise;
  const Throttle::Rate found{static_cast<uint32_t>(found_kbps),
                             std::max(static_cast<uint32_t>(pace_kbps), floor_.pace_kbps)};
  const bool overflowed = reached * 4 <= shape->cars * 3;
  // Even a small step must be tested with a train that is longer than a shaper's small bucket.
  const double far_enough_kbps = std::min<double>(ceiling_kbps_, most_kbps * kAimGrowth);
  const bool goes_on =
      read_kbps > carried_kbps * kNoise && carried_kbps < far_enough_kbps && !overflowed;
  // After a cut, a short train may pass only because the bucket has refilled. So the cut stays
  // while a longer train can still show the truth.
  const bool in_doubt = goes_on && cut_from_kbps_ != 0 && shape->proven_kbps() >= aim_kbps;
  if (!in_doubt) throttle.set_rate(now, gained ? found : floor_);
  if (goes_on) {
    aim_kbps_ = static_cast<uint32_t>(std::min<double>(result.kbps, carried_kbps * kAimGrowth));
    next_ = now;
    return false;
  }
  if (step_kbps_ && gained) *step_kbps_ *= 2;
  if (throttle.kbps() * kSameLimitWithin > cut_from_kbps_ && found_kbps < most_kbps) {
    step_kbps_.reset();
    cut_from_kbps_ = 0;
  }
  next_ = now + random.jittered(pause_after_series(now, *shape, gained));
  // A short queue drops the end of a slow train, so an overflow allows a wider margin. A train that
  // a bucket let through is never slow.
  return read_kbps <= carried_kbps * (overflowed ? kAimGrowth : kNoise);
}

// A gain is soon confirmed by a second series, which another member times. After a cut the pauses
// are short too, since its cause may end at any time.
Duration Ascent::pause_after_series(Time now, const TrainShape& shape, bool gained) const {
  const Duration longest =
      gained ? kConfirmedAfter
             : std::max(
                   scaled(kSettledPausePerCar, 1. * shape.cars * shape.car_bytes / kTrainWireBytes),
                   kTroubleRemembered);
  if (cut_from_kbps_ == 0) return longest;
  const Duration since_cut = now - cut_at_;
  const Duration pause = std::max(since_cut / 4, step_kbps_ ? kConfirmedAfter : kShortestPause);
  return std::min({pause, longest, since_cut < kTroubleRemembered ? kPauseAfterTrouble : pause});
}

// The first train after a cut goes at once, since the queue may have been someone else's and
// already gone.
void Ascent::on_cut(Time now, uint32_t before_kbps, const Throttle& throttle, Random& random) {
  const auto [low, high] = std::minmax({throttle.kbps(), cut_to_kbps_});
  const bool relapse = now - cut_at_ < kRelapseWithin && high < low * kSameLimitWithin;
  step_kbps_.reset();
  if (relapse) step_kbps_ = throttle.kbps() * kFirstStep;
  cut_at_ = now;
  cut_from_kbps_ = std::max(cut_from_kbps_, before_kbps);
  cut_to_kbps_ = throttle.kbps();
  measured_ = true;
  awaited_.reset();
  aim_kbps_ = 0;
  next_ = now + (step_kbps_ ? random.jittered(kPauseAfterTrouble) : Duration{});
}

void Ascent::settle(Time now, Random& random) { next_ = now + random.jittered(kSettledPause); }

}  // namespace lanternhall::flow
