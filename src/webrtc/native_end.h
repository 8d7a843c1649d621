#pragma once

#include "core/boundary/driver.h"
#include "core/gateway/dialler.h"
#include "core/link/card.h"
#include "webrtc/dtls.h"
#include "webrtc/ice.h"

namespace lanternhall::webrtc {

// A native member's end of one connection to a page. The browser controls ICE and starts DTLS. This
// end answers its checks, and sends to wherever it was last heard from, as a lite agent does. It
// sends checks of its own only to open its NAT.
class NativeEnd final : public gateway::End {
 public:
  // `ours` is this member's card, as it is at any time. The `secret` is this connection's own.
  NativeEnd(gateway::ConnectionId id, Driver& driver, const link::Details& ours,
            const DtlsContext& dtls, const Secret& secret);
  // Routers with nothing between them get even the punches that have a hop limit. If the page's has
  // no firewall, the page must send first.
  void let_page_go_first() { page_goes_first_ = true; }

  // The connection that a check names, or 0.
  static gateway::ConnectionId named_in(const Check& check);

  uint32_t paired_with() const override { return theirs_ ? theirs_->number : 0; }
  std::optional<gateway::Ticket> ticket(Time now) override;
  bool pair(Time now, const gateway::Ticket& theirs) override;
  bool on_timer(Time now) override;
  Time deadline() const override { return std::min(punch_due_, dtls_due_); }

  // False if it is forged.
  bool on_check(const Address& from, const Check& check);
  // These two are for addresses from which a true check has come.
  void on_dtls(Time now, const Address& from, ByteView datagram);
  std::span<uint8_t> unwrap(const Address& from, ByteView packet, Srtp::Buffer& buffer);

  bool is_up() const { return srtp_.has_value(); }
  bool is_closed() const { return dtls_.is_closed(); }
  bool send(ByteView datagram, Cargo cargo);
  void hang_up() { dtls_.close(); }

 private:
  void punch(const Address& to);
  void take_keys();

  Driver& driver_;
  const link::Details& ours_;
  gateway::Ticket own_;  // without candidates
  std::optional<gateway::Ticket> theirs_;
  Random random_;
  std::vector<Address> targets_;  // the page's public addresses
  size_t punches_ = 0;            // rounds
  bool page_goes_first_ = false;
  Time punch_due_ = kNever;
  Time dtls_due_ = kNever;
  Address page_;
  Dtls dtls_;
  std::optional<Srtp> srtp_;
};

}  // namespace lanternhall::webrtc
