#include "browser/page_carrier.h"

#include "core/link/directory.h"

namespace lanternhall::browser {

using link::TicketPost;

PageCarrier::PageCarrier(const link::CarrierParts& parts, WebRtc& web_rtc, Servers& servers,
                         const Address& own)
    : parts_(parts),
      servers_(servers),
      own_(own),
      post_(parts,
            [this](const Address& to, ByteView sealed) {
              servers_.send(parts_.context.now, gateway::Signal{to, sealed});
            }),
      connections_(web_rtc, post_, own, servers.ice_servers()) {}

void PageCarrier::describe(link::Details& ours) const {
  ours.outside = own_;
  ours.locals[0] = seen_at_;
  ours.profile.nat = nat_;
  // The TURN server is to carry only this member's own traffic.
  ours.profile.last_resort |= depends_on_turn_;
}

// Like a peer behind a cone NAT, a page hears only those to whom it has sent. So does its relay.
link::Carrier::News PageCarrier::review(const Needs& /*needs*/) {
  const std::tuple before(depends_on_turn_, nat_, seen_at_);
  seen_at_ = connections_.seen_at();
  depends_on_turn_ = connections_.depends_on_turn();
  nat_ = connections_.is_behind_symmetric_nat() && !depends_on_turn_ ? Nat::kSymmetric : Nat::kCone;
  return {.card_changed = before != std::tuple(depends_on_turn_, nat_, seen_at_)};
}

link::Carrier::Addresses PageCarrier::connect(link::Link& link) {
  Addresses addresses;
  addresses.push_back(TicketPost::address_of(link));
  connections_.seek(parts_.context.now, addresses[0], !parts_.directory.in_touch(link));
  return addresses;
}

void PageCarrier::disconnect(link::Link& link) { connections_.close(TicketPost::address_of(link)); }

void PageCarrier::on_ticket(link::Link& link, ByteView ticket) {
  connections_.on_ticket(parts_.context.now, TicketPost::address_of(link), ticket);
}

bool PageCarrier::send(const Address& to, ByteView datagram, Cargo /*cargo*/, uint8_t /*hops*/) {
  const Time now = parts_.context.now;
  count_datagram();
  return servers_.send(now, to, datagram) || connections_.send(now, to, datagram);
}

// A larger frame would arrive too, in IP fragments, and so pass a probe that it ought to fail.
size_t PageCarrier::largest_packet(const Address& /*to*/) const { return flow::kLeastMtu; }

}  // namespace lanternhall::browser
