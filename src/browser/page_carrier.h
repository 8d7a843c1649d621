#pragma once

#include "browser/carrier/connections.h"
#include "browser/gateway_client.h"
#include "core/link/carrier.h"

namespace lanternhall::browser {

// A page asks only its own server, over the WebSocket. The core knows it by this address, which is
// from the range that RFC 6666 sets aside for what must never be routed.
inline constexpr Address kOwnServer{.ip = {1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1},
                                    .port = 1};

// The links' carrier in a page: WebRTC to other pages, and the WebSocket to the rendezvous. It
// connects only to pages whose cards the links hold, so a stranger cannot have it open anything.
class PageCarrier final : public link::Carrier, private Connections::Listener {
 public:
  PageCarrier(const link::CarrierParts& parts, WebRtc& web_rtc, GatewayClient& gateway,
              const Address& own)
      : parts_(parts), gateway_(gateway), own_(own), connections_(web_rtc, *this, own) {}

  // These are for use within Peer::handle_carrier().
  Connections& connections() { return connections_; }
  void on_signal(const gateway::Signal& signal);

  void describe(link::Details& ours) const override;
  Addresses connect(link::Link& link) override;
  void on_ticket(link::Link& link, ByteView ticket) override;
  bool send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) override;
  size_t largest_packet(const Address& to) const override;
  bool takes_padding(const Address& to, size_t datagrams) override {
    return connections_.takes_padding(to, datagrams);
  }
  void on_timer() override { connections_.on_timer(parts_.context.now); }
  Time deadline() const override { return connections_.deadline(); }
  std::string_view trouble() const override { return connections_.trouble(); }

 private:
  void send_ticket(const Address& to, ByteView ticket) override;
  void on_up(const Address& page) override;
  void on_down(const Address& page) override;
  link::Link* link_at(const Address& page) const;

  link::CarrierParts parts_;
  GatewayClient& gateway_;
  Address own_;
  Connections connections_;
};

}  // namespace lanternhall::browser
