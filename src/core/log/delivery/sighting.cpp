#include "core/log/delivery/sighting.h"

#include "core/log/delivery/drafting.h"
#include "core/membership/targets.h"

namespace lanternhall::control {

Sighting::Sighting(const Request& request, Replica& replica)
    : kind_(draft(request).kind), was_current_(replica.attendance.is_current()) {
  move_to(replica.ledger());
  if (request.meant != kNobody) meant.push_back(request.meant);
  if (!was_current_) moves_ = Moves::kUntilSigned;
  if (!was_current_ && replica.held_at_start.position == 0) return;

  const Ledger& seen = was_current_ ? replica.ledger() : replica.whole_ledger();
  if (meant.empty() && has_target(kind_) && request.account.empty())
    meant = targets_of(request, seen);
  // A closing may be for the vote that its author has just asked to open.
  if (kind_ == EntryKind::kCloseVote) moves_ = Moves::kUntilSomethingNew;
  if (was_current_) return;
  folders_end_ = replica.store.end();
  const bool was_in_meeting = seen.in_session() && seen.roster().find(replica.id());
  if (kind_ == EntryKind::kDeleteChat || (kind_ == EntryKind::kEnd && was_in_meeting))
    moves_ = Moves::kUntilSomethingNew;
}

void Sighting::move_to(const Ledger& ledger) {
  position_ = ledger.applied();
  index_ = ledger.last_index();
}

bool Sighting::is_new_object(const Entry& entry, const Replica& replica) const {
  const Position position = replica.ledger().applied();
  if (position <= folders_end_.position && replica.store.term_at(position) <= folders_end_.term)
    return false;
  if (kind_ == EntryKind::kDeleteChat) return has_text(entry.kind);
  if (kind_ == EntryKind::kEnd) return replica.ledger().meeting_ended() == position;
  return entry.kind == EntryKind::kOpenVote && entry.author != replica.run();
}

// Once it has stopped, or a snapshot has passed it, it stays behind.
void Sighting::on_applied(const Entry& entry, const Outcome& outcome, const Replica& replica) {
  if (moves_ != Moves::kUntilSomethingNew || position_ + 1 != replica.ledger().applied()) return;
  if (outcome.verdict != Verdict::kAccepted || !is_new_object(entry, replica))
    move_to(replica.ledger());
}

bool Sighting::write_into(Entry& order, const Ledger& ledger) {
  if (moves_ == Moves::kUntilSigned) move_to(ledger);
  moves_ = Moves::kNever;
  order.seen = position_;
  if (kind_ == EntryKind::kDeleteChat) order.seen_index = index_;
  if (was_current_ || position_ == ledger.applied()) return true;
  // The keeper would take a deletion through position 0 for one of everything.
  if (kind_ == EntryKind::kDeleteChat) return position_ != 0 && !ledger.is_too_late_for(order);
  const std::optional<voting::Vote>& vote = ledger.vote();
  return kind_ != EntryKind::kCloseVote || !vote || !vote->is_open || vote->opened_at <= position_;
}

}  // namespace lanternhall::control
