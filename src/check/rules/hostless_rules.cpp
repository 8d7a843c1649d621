#include "check/rules/hostless_rules.h"

#include <utility>

namespace lanternhall::check {

bool HostlessRules::Stretch::passes_limit(Time now, bool goes_on) {
  const bool passes = since_ != kNever && now - since_ > kRecoveryLimit && !counted_;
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
    if (seats_[other].deaf && call_.has_path(seat, other)) {
      state.word_at = std::max(state.word_at, seats_[other].word_at);
    }
  }
  state.unreported.begins_no_sooner_than(state.word_at);
}

void HostlessRules::note_host(Seat seat) {
  const Member& member = call_.members[seat];
  SeatState& state = seats_[seat];
  const bool had_host = state.hosted;
  state.deaf = is_deaf(seat);
  state.hosted = member.live() && !state.deaf;
  // A host begins with a commit, though a voter that it counted may have died since.
  const bool began = std::exchange(state.hosting, member.hosting) < member.hosting;
  if (began || had_host || state.hosted) state.word_at = call_.now;
}

void HostlessRules::review() {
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
  if (orphaned) {
    call_.violated(Violation::kOrphaned, seat,
                   "can reach a majority, yet has had no host for 6 s (it names {}, and {} hosts)",
                   call_.name_of(member.named_host), call_.name_of(call_.host()));
  }
  if (state.unreported.passes_limit(call_.now, deaf && !member.disconnected)) {
    call_.violated(Violation::kSilentFailure, seat,
                   "has had no host for 6 s, and does not say so (it names {}, and {} hosts)",
                   call_.name_of(member.named_host), call_.name_of(call_.host()));
  }
  // An event that has reached somebody else shows whether the host's events reach this peer.
  const bool behind = member.live() && !deaf && !member.disconnected && log_.is_behind(seat);
  if (state.behind.passes_limit(call_.now, behind)) {
    call_.violated(Violation::kSilentFailure, seat,
                   "has had none of {}'s events for 6 s, and does not say so",
                   call_.name_of(member.named_host));
  }
}

void HostlessRules::on_applied(Seat seat) { seats_[seat].behind = {}; }

}  // namespace lanternhall::check
