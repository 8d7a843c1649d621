#pragma once

#include "core/gateway/dialler.h"
#include "core/link/carrier.h"

namespace lanternhall::link {

// Joins a Dialler to the links. Tickets go by the link's own route, which may be through a member.
// While that is missing or in doubt, they also go through the rendezvous as signals, under the same
// keys. So only a member whose card this peer holds can have it open a connection.
class TicketPost final : public gateway::Dialler::Listener {
 public:
  // `to` is where a rendezvous sees the member.
  using SendSignal = std::function<void(const Address& to, ByteView sealed)>;

  TicketPost(const CarrierParts& parts, SendSignal send_signal)
      : parts_(parts), send_signal_(std::move(send_signal)) {}

  // What a WebRTC connection to that run goes by. A native member's real address may change, so it
  // gets a made-up one too.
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
