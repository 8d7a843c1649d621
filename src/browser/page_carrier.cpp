#include "browser/page_carrier.h"

#include "core/link/paths.h"

namespace lanternhall::browser {

// A page has a new address in each run, so at most one link is at an address.
link::Link* PageCarrier::link_at(const Address& page) const {
  for (const auto& link : parts_.directory.links()) {
    if (link->card.details.outside == page && link->stage != link::Stage::kGone) return link.get();
  }
  return nullptr;
}

void PageCarrier::describe(link::Details& ours) const {
  ours.outside = own_;
  // Like a peer behind a cone NAT, it hears only those to whom it has sent.
  ours.profile.nat = Nat::kCone;
}

link::Carrier::Addresses PageCarrier::connect(link::Link& link) {
  const Address& page = link.card.details.outside;
  Addresses addresses;
  if (!gateway::is_page(page)) return addresses;
  connections_.want(parts_.context.now, page, !parts_.directory.in_touch(link));
  addresses.push_back(page);
  return addresses;
}

// It goes both ways, since either may be down: the rendezvous, or the member in between.
void PageCarrier::send_ticket(const Address& to, ByteView ticket) {
  gateway_.send(gateway::Signal{to, ticket});
  if (link::Link* link = link_at(to)) parts_.sender.send_ticket(*link, ticket);
}

void PageCarrier::on_ticket(link::Link& link, ByteView ticket) {
  const Address& page = link.card.details.outside;
  if (gateway::is_page(page)) connections_.on_ticket(parts_.context.now, page, ticket);
}

void PageCarrier::on_signal(const gateway::Signal& signal) {
  if (link::Link* link = link_at(signal.page)) on_ticket(*link, signal.bytes);
}

bool PageCarrier::send(const Address& to, ByteView datagram, Cargo /*cargo*/, uint8_t /*hops*/) {
  if (to != kOwnServer) return connections_.send(parts_.context.now, to, datagram);
  gateway_.send(parts_.context.now, gateway::Datagram{datagram});
  return true;
}

// A larger frame would arrive too, in IP fragments, and so pass a probe that it ought to fail.
size_t PageCarrier::largest_packet(const Address& /*to*/) const { return flow::kLeastMtu; }

void PageCarrier::on_up(const Address& page) {
  if (link::Link* link = link_at(page)) parts_.paths.on_up(*link, page);
}

void PageCarrier::on_down(const Address& page) { parts_.paths.on_down(page); }

}  // namespace lanternhall::browser
