#include "core/log/raft/attendance.h"

#include "core/log/raft/known_leader.h"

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

// The word holds through any election. A new host takes a while to learn who stays.
void Attendance::on_regard(bool needed, Duration round_trip) {
  const Time settled = context_.now + kPatience + kRoundTripsToLearn * round_trip;
  needed_until_ = needed ? kNever : std::min(needed_until_, settled);
}

void Attendance::on_joined(Position position) {
  if (position <= join_position_) return;
  join_position_ = position;
  store_.raise_join_offset(store_.history());
  incarnation_ = std::max(store_.join_offset() + position, incarnation_ + 1);
  revision_.raise();
}

}  // namespace lanternhall::control
