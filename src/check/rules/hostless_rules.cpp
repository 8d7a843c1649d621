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

void HostlessRules::review() {
  for (Seat seat = 0; seat < call_.seats(); ++seat) review(seat);
}

void HostlessRules::review(Seat seat) {
  const Member& member = call_.members[seat];
  SeatState& state = seats_[seat];
  // A host begins with a commit, though a voter that it counted may have died since.
  const bool began = std::exchange(state.hosting, member.hosting) < member.hosting;
  if (began || call_.can_acknowledge(seat)) state.able_at = call_.now;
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
  const bool deaf = hostless && !overhears_host(seat);
  // Nobody can tell a host that has just lost its majority from one that is about to.
  const Seat host = member.named_host;
  const bool is_news = std::exchange(state.named_host, host) != host;
  if (deaf && host != kNoSeat &&
      (is_news || (call_.members[host].hosting != 0 && call_.has_path(seat, host)))) {
    state.unreported.begins_no_sooner_than(seats_[host].able_at);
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
