#include "browser/carrier/joint_start.h"

namespace lanternhall::browser {
namespace {

// One end may have no public address, or the last ticket may be lost.
constexpr Duration kAgreeWithin = 3s;
// A browser checks one pair at a time, and those of local addresses first.
constexpr Duration kOthersFollowAfter = 300ms;

}  // namespace

JointStart::Step JointStart::on_sending(Time now) {
  if (step_ == Step::kAsking) asked_at_ = now;
  return step_;
}

bool JointStart::on_ticket(Time now, Step theirs) {
  if (step_ == Step::kAtOnce && theirs != Step::kAtOnce) step_ = Step::kHeld;
  if (step_ == Step::kAtOnce || step_ == Step::kGo) return false;
  start_at(now + kAgreeWithin);
  if (leads_ && step_ == Step::kAsking && theirs == Step::kReady) {
    step_ = Step::kGo;
    start_at(now + (now - asked_at_) / 2);
    return true;
  }
  if (leads_) return false;
  if (theirs == Step::kGo) start_at(now);
  if (theirs == Step::kAsking) step_ = Step::kReady;
  return theirs == Step::kAsking;
}

void JointStart::on_ready() {
  if (leads_ && step_ == Step::kHeld) step_ = Step::kAsking;
}

bool JointStart::allows(Time now, gateway::Candidate::Kind kind) const {
  const bool is_public = kind == gateway::Candidate::Kind::kReflexive;
  return step_ == Step::kAtOnce || starts_at_ <= (is_public ? now : now - kOthersFollowAfter);
}

void JointStart::start_at(Time time) {
  if (time < starts_at_) deadline_ = starts_at_ = time;
}

void JointStart::on_timer() {
  deadline_ = deadline_ == starts_at_ ? starts_at_ + kOthersFollowAfter : kNever;
}

}  // namespace lanternhall::browser
