#include "core/log/replica/attendance.h"

#include "core/log/replica/known_leader.h"

namespace lanternhall::control {
namespace {

constexpr int kRoundTripsToLearn = 3;

}  // namespace

Intent Attendance::own_intent() const {
  if (is_leaving()) return Intent::kGoing;
  return resting_since_ != kNever ? Intent::kResting : Intent::kStaying;
}

Fitness Attendance::fitness() const {
  if (store_.failing()) return Fitness::kCannotWrite;
  if (intent() == Intent::kGoing) return Fitness::kLeaving;
  return intent() == Intent::kResting ? Fitness::kResting : Fitness::kFit;
}

uint64_t Attendance::unreleased_rest() const {
  return resting_since_ != kNever && released_ != rests_ ? rests_ : 0;
}

void Attendance::set_resting(bool resting) {
  if (resting && resting_since_ == kNever) ++rests_;
  resting_since_ = resting ? std::min(resting_since_, context_.now) : kNever;
}

// A host's request to stay holds through any election, since a new host takes a while to learn who
// is staying.
void Attendance::on_regard(bool needed, Duration round_trip) {
  const Time settled = context_.now + kPatience + kRoundTripsToLearn * round_trip;
  needed_until_ = needed ? kNever : std::min(needed_until_, settled);
}

// A run that has not joined gets a random number, which is above any incarnation and still exact as
// a number in JSON.
uint64_t Attendance::run_number(BootId boot) const {
  constexpr uint64_t kUnjoined = uint64_t{1} << 52;
  if (incarnation_ != 0 || !is_vouched_for_) return incarnation_;
  return kUnjoined + static_cast<uint64_t>(boot) % kUnjoined;
}

void Attendance::on_vouched_for(Generation after) {
  is_vouched_for_ = true;
  if (reentered_after_ == Generation{}) reentered_after_ = after;
}

void Attendance::on_joined(Position position) {
  if (position <= join_position_) return;
  join_position_ = position;
  store_.raise_join_offset(store_.history());
  incarnation_ = std::max(store_.join_offset() + position, incarnation_ + 1);
  revision_.raise();
}

}  // namespace lanternhall::control
