#pragma once

#include "core/link/ticket_post.h"
#include "core/link/udp/udp_carrier.h"
#include "webrtc/page_connections.h"

namespace lanternhall::webrtc {

// The links' carrier in a native member: plain UDP to other native members, and WebRTC to pages.
class NativeCarrier final : public link::UdpCarrier {
 public:
  explicit NativeCarrier(const link::CarrierParts& parts);

  // Whatever the socket receives passes this before it goes to the peer. See PageConnections.
  auto unwrap(const Address& from, ByteView packet, Srtp::Buffer& buffer) {
    return pages_.unwrap(from, packet, buffer);
  }

  Addresses connect(link::Link& link) override;
  void disconnect(link::Link& link) override;
  void on_ticket(link::Link& link, ByteView ticket) override;
  bool send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) override;
  bool receive(const Address& from, ByteView datagram) override;
  void on_timer() override;
  Time deadline() const override { return std::min(UdpCarrier::deadline(), pages_.deadline()); }

 private:
  void send_signal(const Address& page, ByteView sealed);

  link::CarrierParts parts_;
  link::TicketPost post_;
  PageConnections pages_;
};

}  // namespace lanternhall::webrtc
