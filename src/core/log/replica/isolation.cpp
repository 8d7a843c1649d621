#include "core/log/replica/isolation.h"

#include <utility>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

Isolation::Finding Isolation::review() {
  const Time now = replica_.now();
  const bool has_slept = now - std::exchange(polled_at_, now) >= keeper::kMeetingEndsAfter;
  if (!is_isolated_) isolated_since_ = heard_at_;
  if (now - isolated_since_ >= keeper::kMeetingEndsAfter && replica_.attendance.has_joined())
    absence_ = std::max(absence_, now - isolated_since_);
  if (now - heard_at_ >= keeper::kMeetingEndsAfter) {
    heard_at_ = found_at_ = now;
    const bool was_isolated = std::exchange(is_isolated_, true);
    if (has_slept) woke_at_ = now;
    return has_slept ? Finding::kSlept : was_isolated ? Finding::kContinuing : Finding::kBegan;
  }
  heard_at_ = std::max(heard_at_, replica_.host.able_at());
  // While a host is heard, there is no need to look at every member.
  if (is_isolated_ || now - heard_at_ >= kHostIsGoneAfter)
    heard_at_ = std::max(heard_at_, last_heard_anyone());
  if (heard_at_ > found_at_) is_isolated_ = false;
  return Finding::kNothing;
}

Time Isolation::last_heard_anyone() const {
  Time last = kLongAgo;
  for (const Member& member : replica_.ledger().roster().members()) {
    const Contact* contact = replica_.transport.find(member.id);
    if (contact && member.id != replica_.id() && contact->last_heard >= replica_.context.thawed_at)
      last = std::max(last, contact->last_heard);
  }
  return last;
}

void Isolation::on_joined() {
  found_at_ = woke_at_ = kLongAgo;
  absence_ = {};
  is_isolated_ = false;
}

// The first message from a host after a break may have waited in the socket, so only a later one
// counts.
bool Isolation::has_kept_company() const {
  return replica_.attendance.has_attended() &&
         (found_at_ == kLongAgo || replica_.host.current_at() >= found_at_ + kHostIsGoneAfter);
}

}  // namespace lanternhall::control
