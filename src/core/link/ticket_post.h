#pragma once

#include "core/gateway/dialler.h"
#include "core/link/carrier.h"

namespace lanternhall::link {

// Delivers a Dialler's tickets over the links. A ticket takes the link's own route, which may go
// through a member. While that route is missing or in doubt, it also goes through the rendezvous as
// a signal, under the same keys. So only a member whose card this peer holds can make it open a
// connection.
class TicketPost final : public gateway::Dialler::Listener {
 public:
  // `to` is where a rendezvous sees the member.
  using SendSignal = std::function<void(const Address& to, ByteView sealed)>;

  TicketPost(const CarrierParts& parts, SendSignal send_signal)
      : parts_(parts), send_signal_(std::move(send_signal)) {}

  // The made-up address by which a WebRTC connection to that run is known. A native member gets one
  // too, since its real address may change.
  static Address address_of(const Link& link);
  void on_signal(ByteView sealed, gateway::Dialler& dialler);

  void send_ticket(const Address& to, ByteView ticket) override;
  void on_up(const Address& other) override;
  void on_down(const Address& other) override;

 private:
  Link* link_at(const Address& address) const;

  CarrierParts parts_;
  SendSignal send_signal_;
};

}  // namespace lanternhall::link
