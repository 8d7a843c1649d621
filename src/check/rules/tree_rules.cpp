#include "check/rules/tree_rules.h"

#include <algorithm>
#include <utility>

namespace lanternhall::check {
namespace {

constexpr Duration kFlapWindow = 10s;

template <class T>
bool holds(const std::vector<T>& items, const T& item) {
  return std::ranges::find(items, item) != items.end();
}

std::string text_of(const Generation& generation) {
  return fmt::format("{}.{}", generation.incarnation, generation.counter);
}

}  // namespace

void TreeRules::on_stopped(Seat seat) {
  SeatState& state = seats_[seat];
  state.freed_slots.insert(state.run.slots.begin(), state.run.slots.end());
  state.run = {};
  call_.members[seat].parent = kNoSeat;
  call_.members[seat].hosting = 0;
}

bool TreeRules::on_trace(Seat seat, const Trace& step) {
  const Edge edge{step.other, step.generation};
  SeatState& state = seats_[seat];
  switch (step.kind) {
    case TraceKind::kAdmitted:
      admit(seat, edge, step.term);
      break;
    case TraceKind::kFeedSent:
      feed(seat, edge);
      break;
    case TraceKind::kOriginated:
      originate(seat, step.term);
      break;
    case TraceKind::kAttemptBegan:
      begin_attempt(seat, edge);
      break;
    case TraceKind::kAttemptProbing:
      require_open(seat, edge, "probed");
      break;
    case TraceKind::kAttemptCommitting:
      require_open(seat, edge, "committed to");
      break;
    case TraceKind::kAttemptAborted:
      std::erase(state.run.attempts, edge);
      break;
    case TraceKind::kSwapped:
      return swap(seat, edge, step.detail == 1);
    case TraceKind::kParentDropped:
      drop_parent(seat);
      break;
    case TraceKind::kSlotGranted:
      grant(seat, edge, step.detail);
      break;
    case TraceKind::kSlotFreed:
      if (std::erase(state.run.slots, edge) > 0) state.freed_slots.insert(edge);
      break;
    case TraceKind::kHostBegan:
      begin_hosting(seat, step.term);
      break;
    case TraceKind::kHostEnded:
      if (call_.members[seat].hosting <= step.term) call_.members[seat].hosting = 0;
      break;
    case TraceKind::kVotersProposed:
    case TraceKind::kVotersChanged:
      change_voters(step);
      break;
    case TraceKind::kMayVote:
      call_.members[seat].may_vote = true;
      break;
    default:
      break;
  }
  return false;
}

void TreeRules::begin_attempt(Seat seat, const Edge& edge) {
  SeatState& state = seats_[seat];
  if (edge.generation <= state.newest_begun) {
    call_.violated(Violation::kRevived, seat, "began an attempt with {} after using {}",
                   describe(edge), text_of(state.newest_begun));
  }
  state.newest_begun = std::max(state.newest_begun, edge.generation);
  state.run.attempts.push_back(edge);
}

void TreeRules::require_open(Seat seat, const Edge& edge, std::string_view deed) {
  const SeatState& state = seats_[seat];
  if (!holds(state.run.attempts, edge)) {
    call_.violated(Violation::kRevived, seat, "{} {}, which is not an open attempt", deed,
                   describe(edge));
  } else if (edge.generation <= state.newest_swapped) {
    call_.violated(Violation::kRevived, seat, "{} {}, which {} had superseded", deed,
                   describe(edge), text_of(state.newest_swapped));
  }
}

bool TreeRules::swap(Seat seat, const Edge& edge, bool rollback) {
  require_open(seat, edge, "swapped to");
  drop_parent(seat);
  SeatState& state = seats_[seat];
  std::erase(state.run.attempts, edge);
  state.newest_swapped = std::max(state.newest_swapped, edge.generation);
  state.run.active = edge;

  Member& member = call_.members[seat];
  member.parent = call_.seat_of(edge.other);
  if (member.parent != kNoSeat) member.parent_run = call_.members[member.parent].run;
  if (call_.descends_from(seat, seat)) {
    call_.violated(Violation::kLoop, seat, "swapped to its own descendant {}", describe(edge));
  }

  const Seat previous = std::exchange(state.run.last_parent, member.parent);
  if (previous == kNoSeat || !member.local) return false;
  ++call_.results.handoffs;
  if (previous == member.parent) return false;
  if (call_.measuring()) {
    ++call_.results.parent_changes;
    const auto left = state.run.left_at.find(member.parent);
    if (!rollback && left != state.run.left_at.end() && call_.now - left->second <= kFlapWindow) {
      ++call_.results.flaps;
    }
  }
  return true;
}

void TreeRules::drop_parent(Seat seat) {
  const Seat parent = std::exchange(call_.members[seat].parent, kNoSeat);
  if (parent != kNoSeat) seats_[seat].run.left_at[parent] = call_.now;
  seats_[seat].run.active = {};
}

void TreeRules::admit(Seat seat, const Edge& edge, Term term) {
  RunState& run = seats_[seat].run;
  call_.members[seat].admitted_at = call_.now;
  if (edge.other != run.active.other) [[unlikely]] {
    call_.violated(Violation::kTwoParents, seat, "admitted from {} while its parent was {}",
                   describe(edge), describe(run.active));
  }
  if (edge.generation != run.active.generation) [[unlikely]] {
    if (!holds(run.attempts, edge)) {
      call_.violated(Violation::kRevived, seat, "admitted from {}, a dead generation",
                     describe(edge));
    } else if (edge.other == run.active.other) {
      call_.violated(Violation::kTwoParents, seat, "admitted from {} before swapping to it",
                     describe(edge));
    }
  }
  if (edge.generation < run.newest_admitted || term < run.newest_term) [[unlikely]] {
    call_.violated(Violation::kStaleForward, seat,
                   "admitted from {} in term {}, after generation {} and term {}", describe(edge),
                   term, text_of(run.newest_admitted), run.newest_term);
  }
  run.newest_admitted = std::max(run.newest_admitted, edge.generation);
  run.newest_term = std::max(run.newest_term, term);
}

void TreeRules::grant(Seat seat, const Edge& edge, uint64_t room) {
  SeatState& state = seats_[seat];
  if (holds(state.run.slots, edge)) return;
  if (state.freed_slots.contains(edge)) {
    call_.violated(Violation::kRevived, seat, "granted {} again after freeing it", describe(edge));
  }
  state.run.slots.push_back(edge);
  room = std::min<uint64_t>(room, call_.truth.max_children);
  if (state.run.slots.size() > room) {
    call_.violated(Violation::kOverbooked, seat, "granted {} slot {} with room for {}",
                   describe(edge), state.run.slots.size(), room);
  }
}

void TreeRules::feed(Seat seat, const Edge& edge) {
  if (holds(seats_[seat].run.slots, edge)) [[likely]]
    return;
  call_.violated(Violation::kRevived, seat, "fed {}, which holds no slot", describe(edge));
}

void TreeRules::begin_hosting(Seat seat, Term term) {
  claim_term(seat, term);
  call_.members[seat].hosting = term;
  seats_[seat].run.last_parent = seat;
  const Seat previous = std::exchange(last_host_, seat);
  if (previous == kNoSeat || previous == seat) return;
  if (call_.members[seat].local) ++call_.results.handoffs;
  if (call_.measuring()) ++host_changes_;
}

void TreeRules::claim_term(Seat seat, Term term) {
  const Seat host = hosts_.try_emplace(term, seat).first->second;
  if (host == seat) return;
  call_.violated(Violation::kTwoHosts, seat, "hosts term {}, and so does {}", term,
                 call_.name_of(host));
}

void TreeRules::originate(Seat seat, Term term) {
  call_.members[seat].originated_at = call_.now;
  if (term == newest_originated_ && seat == newest_originator_) [[likely]]
    return;
  claim_term(seat, term);
  if (term > newest_originated_) {
    newest_originated_ = term;
    newest_originator_ = seat;
  } else if (term < newest_originated_) {
    call_.violated(Violation::kTwoHosts, seat, "originated in term {} after {} began to in term {}",
                   term, call_.name_of(newest_originator_), newest_originated_);
  }
}

void TreeRules::change_voters(const Trace& step) {
  const std::pair position{step.term, step.detail};
  if (position < voters_position_) return;
  const bool committed = step.kind == TraceKind::kVotersChanged;
  if (position >= proposed_position_) {
    proposed_position_ = position;
    call_.proposed_voters.assign(step.voters.begin(), step.voters.end());
  }
  if (!committed) return;
  voters_position_ = position;
  call_.voters.assign(step.voters.begin(), step.voters.end());
}

std::string TreeRules::describe(const Edge& edge) const {
  if (edge.other == kNobody) return "nobody";
  return fmt::format("{} (generation {})", call_.name_of(call_.seat_of(edge.other)),
                     text_of(edge.generation));
}

}  // namespace lanternhall::check
