#include "check/rules/source_rules.h"

namespace lanternhall::check {
namespace {

// Older packets are forgotten, and not judged. Only a stored picture is ever sent that late.
constexpr Duration kRemembered = 4s;
constexpr Duration kSweepInterval = 1s;

}  // namespace

void SourceRules::on_link(Seat seat, const LinkEnd& end) {
  Ends& ends = links_[end.link];
  (end.sends ? ends.sender : ends.receiver) = seat;
}

SourceRules::Ends SourceRules::ends_of(LinkId link) const {
  const auto found = links_.find(link);
  return found == links_.end() ? Ends{} : found->second;
}

void SourceRules::on_trace(Seat seat, const Trace& step) {
  if (step.kind == TraceKind::kSwapped || step.kind == TraceKind::kParentDropped ||
      step.kind == TraceKind::kRootEnded) {
    end_tenure(seat);
  } else if (step.kind == TraceKind::kSlotGranted || step.kind == TraceKind::kStandbyGranted) {
    const Seat child = call_.seat_of(step.other);
    if (child != kNoSeat) source(seat, child).was_child = true;
  }
}

void SourceRules::end_tenure(Seat seat) {
  const Member& member = call_.members[seat];
  if (member.parent != kNoSeat) source(seat, member.parent).parent_until = call_.now;
  if (member.reign) seats_[seat].root_until = call_.now;
}

SourceRules::Passage& SourceRules::passage(Seat seat, const Sighting& packet) {
  Passage& found = passages_[packet.packet + seat / 64];
  found.captured = packet.captured;
  return found;
}

void SourceRules::on_opened(Seat seat, const Opened& opened) {
  const Seat from = ends_of(opened.link).sender;
  if (!opened.packet) {
    if (from != kNoSeat) source(seat, from).opaque_at = call_.now;
    return;
  }
  Passage& here = passage(seat, *opened.packet);
  // A machine that was lost may never have told of its link.
  if (from == call_.members[seat].parent || from == kNoSeat || call_.members[seat].reign) {
    here.traced |= bit_of(seat);
  } else if ((here.traced & bit_of(seat)) == 0) {
    here.from_others.push_back({seat, from, call_.now});
  }
}

// What a standby or a candidate sent may be used once the swap has made it the parent.
SourceRules::Origin SourceRules::origin_of(Seat seat, Seat from, Time arrived,
                                           const Sighting& packet) {
  const Source& sender = source(seat, from);
  if (from == call_.members[seat].parent || sender.parent_until > arrived) return Origin::kParent;
  return from == packet.speaker || sender.was_child ? Origin::kBelow : Origin::kStranger;
}

// Parity cannot be checked without the wire's format, but it must at least have come.
SourceRules::Origin SourceRules::origin_of_rebuilt(Seat seat, const Sighting& packet) {
  Origin best = Origin::kStranger;
  for (Seat from = 0; from < call_.seats(); ++from) {
    if (packet.bytes >= kOpaqueBytes && source(seat, from).opaque_at < packet.captured) continue;
    best = std::min(best, origin_of(seat, from, packet.captured, packet));
  }
  return best;
}

void SourceRules::on_used(Seat seat, const Sighting& packet, LinkId during, bool forwarded) {
  if (packet.speaker == seat || call_.now - packet.captured > kRemembered) return;
  Passage& here = passage(seat, packet);
  if ((here.traced & bit_of(seat)) != 0) [[likely]]
    return;
  const Member& member = call_.members[seat];
  const bool as_root = member.reign || seats_[seat].root_until >= packet.captured;

  Origin whole = as_root ? Origin::kParent : Origin::kStranger;
  Seat culprit = kNoSeat;
  bool at_once = false;
  for (const Arrival& arrival : here.from_others) {
    if (arrival.seat != seat) continue;
    whole = std::min(whole, origin_of(seat, arrival.from, arrival.at, packet));
    culprit = arrival.from;
    at_once |= arrival.at == call_.now && arrival.from == ends_of(during).sender;
  }
  // A packet on its way up is passed on at once, and played once the parent has echoed it.
  if (whole == Origin::kBelow && forwarded) return;
  if (whole != Origin::kParent &&
      (at_once || std::min(whole, origin_of_rebuilt(seat, packet)) == Origin::kStranger)) {
    call_.violated(Violation::kTwoParents, seat,
                   "{} {}'s packet that came from {}, while its parent was {}",
                   forwarded ? "forwarded" : "delivered", call_.name_of(packet.speaker),
                   call_.name_of(culprit), call_.name_of(member.parent));
  }
  here.traced |= bit_of(seat);
}

void SourceRules::tick() {
  if (call_.now - swept_at_ < kSweepInterval) return;
  swept_at_ = call_.now;
  absl::erase_if(passages_, [&](const auto& entry) {
    return call_.now - entry.second.captured > kRemembered;
  });
}

}  // namespace lanternhall::check
