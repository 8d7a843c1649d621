#include "core/log/replica/isolation.h"

#include <utility>

#include "core/log/replica/replica.h"

namespace lanternhall::control {

Isolation::Finding Isolation::review(const std::function<bool()>& is_alone) {
  const Time now = replica_.now();
  const bool has_slept = now - std::exchange(polled_at_, now) >= keeper::kMeetingEndsAfter;
  const KnownHost& host = replica_.host;
  if (waits_alone_ && host.id() == replica_.id()) heard_at_ = std::max(heard_at_, host.able_at());
  const bool is_overdue = now - heard_at_ >= keeper::kMeetingEndsAfter;
  const bool waited_alone = waits_alone_;
  waits_alone_ = is_overdue && !has_slept && found_at_ == kLongAgo && host.able_at() <= heard_at_ &&
                 is_alone() && !has_missed_others();
  if (waits_alone_) return waited_alone ? Finding::kNothing : Finding::kAlone;
  if (!is_isolated_) isolated_since_ = heard_at_;
  if (now - isolated_since_ >= keeper::kMeetingEndsAfter && replica_.attendance.has_joined())
    absence_ = std::max(absence_, now - isolated_since_);
  if (is_overdue) {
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
  if (now - host.current_at() < kHostIsGoneAfter) {
    cut_.reset();
  } else if (!cut_ && now - heard_at_ >= kHostIsGoneAfter && replica_.attendance.has_attended()) {
    cut_ = {replica_.ledger().applied(), replica_.store.end()};
  }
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
  return replica_.attendance.has_attended() && !(waits_alone_ && has_missed_others()) &&
         (found_at_ == kLongAgo || replica_.host.current_at() >= found_at_ + kHostIsGoneAfter);
}

bool Isolation::has_kept_company(Witness least) const {
  return has_kept_company() && (replica_.attendance.has_joined() || best_witness_ >= least);
}

bool Isolation::was_away() const {
  const Time last_in_touch = waits_alone_ ? polled_at_ : heard_at_;
  return found_at_ != kLongAgo || replica_.now() - last_in_touch >= keeper::kMeetingEndsAfter;
}

bool Isolation::has_missed_others() const {
  const LogStore& store = replica_.store;
  if (!cut_) return false;
  if (store.base() > cut_->end.position) return true;
  for (Position at = std::max(cut_->applied, store.base()) + 1; at <= store.last(); ++at) {
    const Term term = store.term_at(at);
    const bool was_held = at <= cut_->end.position && term <= cut_->end.term;
    if (was_held || store.tag_at(at) == tag_of(term, replica_.run().boot)) continue;
    if (term > cut_->end.term || store.entry_at(at).author.member != replica_.id()) return true;
  }
  return false;
}

}  // namespace lanternhall::control
