#include "core/log/quorum.h"

namespace lanternhall::control {
namespace {

// What the leader of the log's last term must have had on disk, where the council is of two. Its
// intact disk may lack the rest, because it sends entries while it writes them.
LogEnd stored_by_last_leader(const Store& store, Position commit) {
  const auto end_at = [&](Position position) { return LogEnd{store.term_at(position), position}; };
  // It stored earlier terms with its vote, and one small council before it proposed the next.
  Position position = store.last();
  for (bool next_is_small = false;
       position > store.base() && store.term_at(position) == store.end().term; --position) {
    const Entry entry = store.entry_at(position);
    if (entry.kind != EntryKind::kCouncil) continue;
    const bool small = entry.council.size() <= 2;
    if (small && next_is_small) break;
    next_is_small = small;
  }
  // Two commit nothing unless both have it.
  const bool both_have_commit = store.third() == kNobody && commit >= store.council_position();
  return end_at(both_have_commit ? std::max(position, commit) : position);
}

}  // namespace

void Tally::add(const Seat& run, bool may_stand_in) {
  if (council_.contains(run)) {
    ++seated_;
  } else if (may_stand_in && (seat_of(council_, run.member) || run.member == third_)) {
    ++restarted_;
  }
}

bool Tally::elects() const {
  const size_t everyone = council_.size() + (third_ == kNobody ? 0 : 1);
  return seated_majority() || seated_ + restarted_ >= std::min(majority(council_) + 1, everyone);
}

MemberList electors(const Store& store) {
  MemberList members;
  for (const Seat& seat : store.council()) members.push_back(seat.member);
  if (store.third() != kNobody) members.push_back(store.third());
  return members;
}

Council sole_witnesses(const Store& store, MemberId self) {
  const Council& council = store.council();
  if (council.size() != 2) return council.size() == 1 ? council : Council{};
  const bool led_last = store.led_two_in() == store.end().term;
  Council witnesses;
  for (const Seat& seat : council) {
    if ((seat.member == self) == led_last) witnesses.push_back(seat);
  }
  return witnesses;
}

bool has_lost_entries(const Store& store, Position commit, const Seat& run, const LogEnd& log) {
  const Council& council = store.council();
  const bool restarted = seat_of(council, run.member) && !council.contains(run);
  return council.size() == 2 && restarted && store.led_two_in() != store.end().term &&
         log < stored_by_last_leader(store, commit);
}

}  // namespace lanternhall::control
