#include "core/membership/admission/late_hands.h"

#include <utility>

namespace lanternhall::control {
namespace {

// Longer than any member waits to repeat a request.
constexpr Duration kGatherFor = 600ms;

}  // namespace

bool LateHands::holds(const Entry& hand, Duration age) {
  // A member who restarts in an outage can offer nothing until its join is stored.
  if (replica_.host.age() > kHostIsGoneAfter) return true;
  if (hands_.empty() && (age < kGatherFor || replica_.now() - age < gathered_at_)) return false;
  const auto is_same = [&](const Hand& held) { return held.entry.author == hand.author; };
  if (std::ranges::none_of(hands_, is_same)) hands_.push_back({replica_.now() - age, hand});
  return true;
}

// The time counts from the first poll, when the leader has told everyone that it hosts.
void LateHands::poll(Alarm& alarm) {
  if (hands_.empty()) return;
  due_ = std::min(due_, replica_.now() + kGatherFor);
  if (replica_.now() < due_) return alarm.no_later_than(due_);
  due_ = kNever;
  gathered_at_ = replica_.now();
  std::ranges::stable_sort(hands_, {}, &Hand::raised_at);
  for (const Hand& hand : std::exchange(hands_, {})) replication_.append(hand.entry);
}

}  // namespace lanternhall::control
