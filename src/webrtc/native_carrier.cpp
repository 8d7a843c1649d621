#include "webrtc/native_carrier.h"

#include "core/gateway/protocol.h"
#include "core/link/sender.h"

namespace lanternhall::webrtc {

using gateway::is_page;

NativeCarrier::NativeCarrier(const link::CarrierParts& parts)
    : UdpCarrier(parts),
      parts_(parts),
      post_(parts, std::bind_front(&NativeCarrier::send_signal, this)),
      pages_(post_, parts.context.driver, parts.identity.details(), parts.context.config.entropy) {}

link::Carrier::Addresses NativeCarrier::connect(link::Link& link) {
  const Address& outside = link.card.details.outside;
  if (!is_page(outside)) return UdpCarrier::connect(link);
  pages_.want(parts_.context.now, outside, !parts_.directory.in_touch(link));
  Addresses addresses;
  addresses.push_back(outside);
  return addresses;
}

void NativeCarrier::disconnect(link::Link& link) {
  UdpCarrier::disconnect(link);
  pages_.hang_up(parts_.context.now, link.card.details.outside);
}

void NativeCarrier::on_ticket(link::Link& link, ByteView ticket) {
  const Address& outside = link.card.details.outside;
  if (is_page(outside)) pages_.on_ticket(parts_.context.now, outside, ticket);
}

// Through each server, since the page may be connected to any.
void NativeCarrier::send_signal(const Address& page, ByteView sealed) {
  const Bytes signal = gateway::as_datagram(gateway::Signal{page, sealed});
  for (const Address& server : parts_.context.config.rendezvous) {
    if (is_known(server)) parts_.sender.send_raw(server, signal, Priority::kControl);
  }
}

bool NativeCarrier::send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) {
  if (is_page(to)) return pages_.send(parts_.context.now, to, datagram, cargo);
  return UdpCarrier::send(to, datagram, cargo, hops);
}

bool NativeCarrier::receive(const Address& from, ByteView datagram) {
  if (is_page(from)) return false;
  if (DatagramKind{datagram[0]} == DatagramKind::kSealed)
    return UdpCarrier::receive(from, datagram);
  const auto signal = gateway::read_datagram<gateway::Signal>(datagram);
  if (signal && is_page(signal->other)) {
    post_.on_signal(signal->bytes, pages_);
    return true;
  }
  return pages_.receive(parts_.context.now, from, datagram) || UdpCarrier::receive(from, datagram);
}

void NativeCarrier::on_timer() {
  const Time now = parts_.context.now;
  if (UdpCarrier::deadline() <= now) UdpCarrier::on_timer();
  if (pages_.deadline() <= now) pages_.on_timer(now);
}

}  // namespace lanternhall::webrtc
