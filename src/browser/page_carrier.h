#pragma once

#include "browser/servers.h"
#include "core/link/ticket_post.h"

namespace lanternhall::browser {

// The links' carrier in a page: WebRTC to other members, and WebSockets to the rendezvous.
class PageCarrier final : public link::Carrier {
 public:
  PageCarrier(const link::CarrierParts& parts, WebRtc& web_rtc, Servers& servers,
              const Address& own);

  // These are for use within Peer::handle_carrier().
  Connections& connections() { return connections_; }
  void on_signal(const gateway::Signal& signal) { post_.on_signal(signal.bytes, connections_); }

  void describe(link::Details& ours) const override;
  Addresses connect(link::Link& link) override;
  void disconnect(link::Link& link) override;
  void on_ticket(link::Link& link, ByteView ticket) override;
  bool send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) override;
  size_t largest_packet(const Address& to) const override;
  bool takes(const Address& to, Priority priority) const override {
    return connections_.takes(to, priority);
  }
  bool takes_padding(const Address& to, size_t datagrams) override {
    return connections_.takes_padding(parts_.context.now, to, datagrams);
  }
  News review(const Needs& needs) override;
  void on_timer() override { connections_.on_timer(parts_.context.now); }
  Time deadline() const override { return connections_.deadline(); }
  Reason trouble() const override { return connections_.trouble(); }
  void count_datagram() { ++datagrams_; }
  uint32_t take_datagram_count() { return std::exchange(datagrams_, 0); }

 private:
  link::CarrierParts parts_;
  Servers& servers_;
  Address own_;
  link::TicketPost post_;
  Connections connections_;
  uint32_t datagrams_ = 0;
  // As the card says.
  bool depends_on_turn_ = false;
  Nat nat_ = Nat::kCone;
  Address seen_at_;
};

}  // namespace lanternhall::browser
