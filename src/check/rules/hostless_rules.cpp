#include "check/rules/hostless_rules.h"

#include <utility>

namespace lanternhall::check {
namespace {

// A host that lasts this long has served, though nothing was asked of it.
constexpr Duration kTimeToServe = 1s;

}  // namespace

bool HostlessRules::Stretch::passes_limit(Time now, bool goes_on, bool may_count) {
  const bool passes = may_count && since_ != kNever && now - since_ > kRecoveryLimit && !counted_;
  since_ = goes_on ? std::min(since_, now) : kNever;
  counted_ = goes_on && (counted_ || passes);
  return passes;
}

// In a one-way partition, the host's events may reach a peer that cannot answer.
bool HostlessRules::overhears_host(Seat seat) const {
  const Access& access = call_.members[seat].access;
  const Seat host = call_.members[seat].named_host;
  return call_.can_acknowledge(host) && !access.offline && access.side != access.walls &&
         access.walls == call_.members[host].access.walls;
}

bool HostlessRules::is_deaf(Seat seat) const {
  return call_.members[seat].live() && !call_.has_host(seat) && !overhears_host(seat);
}

// Events come through any peer, so one that returns after its host has gone has had all that the
// others had. It cannot be asked to know more than they do.
void HostlessRules::share_last_word(Seat seat) {
  SeatState& state = seats_[seat];
  for (Seat other = 0; other < call_.seats(); ++other) {
    // The peer's own host tells it the same while it leaves.
    const bool is_leaving_host = other == call_.members[seat].named_host &&
                                 call_.members[other].awake() && call_.members[other].departed;
    if ((seats_[other].deaf || is_leaving_host) && call_.has_path(seat, other)) {
      state.word_at = std::max(state.word_at, seats_[other].word_at);
    }
  }
  state.unreported.begins_no_sooner_than(state.word_at);
}

void HostlessRules::note_hosting(Seat seat) {
  SeatState& state = seats_[seat];
  const Term term = call_.members[seat].hosting;
  // A host begins with a commit, though a voter that it counted may have died since.
  const bool began = std::exchange(state.hosting, term) < term;
  if (began) state.began_at = state.word_at = call_.now;
  const bool able = call_.can_acknowledge(seat);
  if (std::exchange(state.able, able) || able || began) state.able_at = call_.now;
  if (able || began || term == 0) {
    state.reached_at.clear();
  } else if (call_.members[seat].awake() && !call_.is_kept_by_servers()) {
    note_voters_in_turn(seat);
  }
}

// A majority need not be in reach at once. What each of them has stored in turn is committed.
void HostlessRules::note_voters_in_turn(Seat seat) {
  SeatState& state = seats_[seat];
  state.reached_at.resize(call_.seats(), kLongAgo);
  for (Seat other = 0; other < call_.seats(); ++other) {
    if (call_.has_path(seat, other)) state.reached_at[other] = call_.now;
  }
  for (const Time since : state.reached_at) {
    const auto has_answered = [&](Seat voter) { return state.reached_at[voter] >= since; };
    if (since > state.able_at && call_.is_backed(seat, has_answered))
      state.word_at = state.able_at = since;
  }
}

bool HostlessRules::was_struck(Seat seat, const Tenure& tenure) const {
  const Member& host = call_.members[tenure.host];
  const bool able = call_.can_acknowledge(tenure.host) && call_.has_path(seat, tenure.host);
  return !host.live() || (host.hosting == tenure.term && !able);
}

// An election was in time even if a fault takes its winner away while the news is on its way.
void HostlessRules::note_new_host(Seat seat) {
  SeatState& state = seats_[seat];
  const Tenure awaited = std::exchange(state.awaited, {});
  if (!state.deaf) return;
  if (awaited.host != kNoSeat && was_struck(seat, awaited)) {
    state.needless.begins_no_sooner_than(call_.now);
    state.excusable.begins_no_sooner_than(call_.now);
    state.unserved = {};
  }
  const Seat host = call_.host();
  if (call_.can_acknowledge(host) && call_.has_path(seat, host) &&
      call_.now - seats_[host].began_at < kTimeToServe) {
    state.awaited = {host, call_.members[host].hosting};
  }
}

// The news may outlive the host. The peer has then had it for as long as it lasted.
void HostlessRules::on_host_named(Seat seat) {
  SeatState& state = seats_[seat];
  const Seat host = call_.members[seat].named_host;
  const bool is_news = host != kNoSeat && seats_[host].began_at > state.newest_host_began_at;
  if (is_news) state.newest_host_began_at = seats_[host].began_at;
  if (is_news && is_deaf(seat)) {
    state.word_at = std::max(state.word_at, seats_[host].able_at);
    const Member& named = call_.members[host];
    if (named.live() && named.hosting == 0) ++state.unserved.fleeting_hosts;
  }
  review(seat);
}

void HostlessRules::note_host(Seat seat) {
  const Member& member = call_.members[seat];
  SeatState& state = seats_[seat];
  const bool had_host = state.hosted;
  state.deaf = is_deaf(seat);
  state.hosted = member.live() && !state.deaf;
  if (had_host || state.hosted) state.word_at = call_.now;
  note_new_host(seat);
  note_tenure(seat);
}

// A host that a fault took away might have served, so the time begins anew.
void HostlessRules::note_tenure(Seat seat) {
  SeatState& state = seats_[seat];
  const Seat host = state.hosted ? call_.members[seat].named_host : kNoSeat;
  const Term term = state.hosted ? call_.members[host].hosting : 0;
  const Tenure last = state.tenure;
  const bool changed = host != last.host || term != last.term;
  if (changed) state.tenure = {host, term, call_.now};
  if (last.host == kNoSeat) return;
  if (call_.now - last.since >= kTimeToServe) {
    state.unserved = {};
  } else if (changed) {
    ++state.unserved.fleeting_hosts;
    if (was_struck(seat, last)) state.unserved = {};
  }
}

// One such host is no fault: a host that is elected may hand over to the root at once.
void HostlessRules::judge_fleeting_hosts(Seat seat, Paths paths) {
  const Member& member = call_.members[seat];
  SeatState& state = seats_[seat];
  Unserved& unserved = state.unserved;
  if (!member.live()) unserved = {};
  if (!member.live() || (state.hosted && call_.now - state.tenure.since >= kTimeToServe)) return;
  // The host that it has now may yet last.
  const bool may_count =
      unserved.fleeting_hosts > 1 && (!state.hosted || state.tenure.since == call_.now);
  if (unserved.needless.passes_limit(call_.now, call_.could_have_host(seat, paths), may_count)) {
    call_.violated(Violation::kOrphaned, seat,
                   "can reach a majority, yet in 6 s has had only {} hosts that gave up at once",
                   unserved.fleeting_hosts);
  }
  if (unserved.unreported.passes_limit(call_.now, !member.disconnected, may_count)) {
    call_.violated(Violation::kSilentFailure, seat,
                   "in 6 s has had only {} hosts that gave up at once, and does not say so",
                   unserved.fleeting_hosts);
  }
}

void HostlessRules::review() {
  for (Seat seat = 0; seat < call_.seats(); ++seat) note_hosting(seat);
  for (Seat seat = 0; seat < call_.seats(); ++seat) note_host(seat);
  for (Seat seat = 0; seat < call_.seats(); ++seat) judge(seat);
}

void HostlessRules::review(Seat seat) {
  note_host(seat);
  judge(seat);
}

void HostlessRules::judge(Seat seat) {
  const Member& member = call_.members[seat];
  SeatState& state = seats_[seat];
  const bool deaf = state.deaf;
  if (deaf) share_last_word(seat);
  if (!member.local) return;
  const bool hostless = member.live() && !call_.has_host(seat);

  const Paths paths = call_.needs_addresses(seat) ? Paths::kKnown : Paths::kTrue;
  const bool orphaned =
      state.needless.passes_limit(call_.now, hostless && call_.could_have_host(seat, paths));
  if (state.excusable.passes_limit(call_.now, hostless && call_.could_have_host(seat)) &&
      !orphaned) {
    call_.excuse_orphan(seat);
  }
  if (orphaned && state.unserved.needless.count_once()) {
    call_.violated(Violation::kOrphaned, seat,
                   "can reach a majority, yet has had no host for 6 s (it names {}, and {} hosts)",
                   call_.name_of(member.named_host), call_.name_of(call_.host()));
  }
  if (state.unreported.passes_limit(call_.now, deaf && !member.disconnected) &&
      state.unserved.unreported.count_once()) {
    call_.violated(Violation::kSilentFailure, seat,
                   "has had no host for 6 s, and does not say so (it names {}, and {} hosts)",
                   call_.name_of(member.named_host), call_.name_of(call_.host()));
  }
  // The target of a waiting kick is owed no host, but it must still say that it has none.
  const bool shut_out = member.shunned && member.awake() && !member.departed &&
                        !call_.can_acknowledge(member.named_host);
  if (state.shut_out.passes_limit(call_.now, shut_out && !member.disconnected)) {
    call_.violated(Violation::kSilentFailure, seat,
                   "has had no host for 6 s while its kick waits, and does not say so");
  }
  judge_fleeting_hosts(seat, paths);
  // An event that has reached somebody else shows whether the host's events reach this peer.
  const bool behind = member.live() && !deaf && !member.disconnected && log_.is_behind(seat);
  if (state.behind.passes_limit(call_.now, behind)) {
    call_.violated(Violation::kSilentFailure, seat,
                   "has had none of {}'s events for 6 s, and does not say so",
                   call_.name_of(member.named_host));
  }
}

void HostlessRules::on_applied(Seat seat) {
  seats_[seat].behind = {};
  seats_[seat].unserved = {};
}

void HostlessRules::on_transfer_ordered() {
  for (SeatState& state : seats_) state.unserved.fleeting_hosts = 0;
}

}  // namespace lanternhall::check
