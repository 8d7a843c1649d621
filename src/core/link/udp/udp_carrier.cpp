#include "core/link/udp/udp_carrier.h"

#include "core/link/address_scope.h"

namespace lanternhall::link {
namespace {

bool may_share_network(const Details& a, const Details& b) {
  return a.outside.ip == b.outside.ip || !is_known(a.outside) || !is_known(b.outside);
}

}  // namespace

UdpCarrier::UdpCarrier(const CarrierParts& parts)
    : context_(parts.context),
      identity_(parts.identity),
      directory_(parts.directory),
      addresses_(parts.context),
      hunt_(parts.context, parts.identity, parts.directory, parts.sender, parts.paths) {}

void UdpCarrier::describe(Details& ours) const {
  ours.profile.partners = hunt_.partners();
  addresses_.describe(ours);
}

// A probe to each address at which the member may be also opens this peer's NAT to it.
Carrier::Addresses UdpCarrier::connect(Link& link) {
  const Details& theirs = link.card.details;
  const Details& ours = identity_.details();
  Addresses addresses;
  const auto try_at = [&](const Address& address) {
    if (is_known(address)) addresses.push_back(address);
  };
  // A card may be out of date about its NAT, so a link with no route tries regardless.
  if (can_meet(ours.profile, theirs.profile) || !directory_.in_touch(link)) {
    try_at(theirs.outside);
    if (link.hint != theirs.outside) try_at(link.hint);
  }
  try_at(hunt_of(link).found);
  for (const Address& local : theirs.locals) {
    const bool in_reach = !is_ipv4(local) || is_public(local) || may_share_network(ours, theirs);
    if (local != link.hint && in_reach) try_at(local);
  }
  return addresses;
}

bool UdpCarrier::send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) {
  if (hops == kAllTheWay) {
    context_.driver.send(to, datagram, cargo);
  } else {
    context_.driver.send_near(to, datagram, hops);
  }
  return true;
}

bool UdpCarrier::receive(const Address& from, ByteView datagram) {
  if (!hunt_.is_open(from.socket)) {
    ++context_.counters.malformed_dropped;
    return true;
  }
  if (DatagramKind{datagram[0]} != DatagramKind::kPortTry) return false;
  if (!hunt_.on_hit(from, datagram)) ++context_.counters.foreign_dropped;
  return true;
}

// A browser delivers larger frames in fragments, which would pass for a larger path.
size_t UdpCarrier::largest_packet(const Address& to) const {
  return is_or_meets_page(identity_.details(), to) ? flow::kLeastMtu : kMaxDatagramBytes;
}

Carrier::News UdpCarrier::review(const Needs& needs) {
  const auto is_outside = [](const auto& link) {
    return link->stage != Stage::kBanned && is_ipv4(outside_of(*link)) &&
           is_public(outside_of(*link));
  };
  if (addresses_.is_open_only_inside() && std::ranges::any_of(directory_.links(), is_outside)) {
    addresses_.on_outsider();
    return {.card_changed = true, .for_rendezvous = true};
  }
  const bool for_rendezvous = hunt_.review(needs.members, needs.is_anchor);
  return {hunt_.partners() != identity_.details().profile.partners, for_rendezvous};
}

Reason UdpCarrier::trouble() const {
  const auto takes_turns = [](const auto& link) { return puncher_of(*link).taking_turns(); };
  if (std::ranges::none_of(directory_.links(), takes_turns)) return {};
  return "a member's router refuses this peer: it has just gone, or the router has taken the "
         "port, which it gives up in about 30 s";
}

void UdpCarrier::on_progress(Link& link, Progress progress) {
  Puncher& puncher = puncher_of(link);
  switch (progress) {
    case Progress::kIntroduced:
      return puncher.on_introduced();
    case Progress::kTried:
      return puncher.on_tried();
    case Progress::kMet:
      return puncher.on_met();
  }
}

bool UdpCarrier::is_punch(const Link& link, const Address& to) const {
  if (is_or_meets_page(identity_.details(), to)) return false;
  if (to == link.card.details.outside && to != outside_of(link)) return false;
  return hunt_of(link).greetings == 0 && !(directory_.in_touch(link) && link.route.direct()) &&
         !is_open_at(link.card.details, to) && identity_.details().profile.nat != Nat::kSymmetric &&
         std::ranges::count(link.card.details.locals, to) == 0;
}

void UdpCarrier::on_refused(const Address& address) {
  for (const auto& link : directory_.links()) {
    if (address != link->card.details.outside && address != link->hint) continue;
    hunt_of(*link).refused = true;
    if (is_punch(*link, address)) puncher_of(*link).on_refused(context_.now);
  }
}

std::optional<uint8_t> UdpCarrier::probe_hops(const Link& link, const Address& to) const {
  return is_punch(link, to) ? puncher_of(link).hops(context_.now) : kAllTheWay;
}

Time UdpCarrier::probe_due(const Link& link) const {
  return puncher_of(link).next_turn(context_.now);
}

}  // namespace lanternhall::link
