#pragma once

#include "core/link/carrier.h"
#include "core/link/udp/own_addresses.h"
#include "core/link/udp/port_hunt.h"

namespace lanternhall::link {

// Reaches every member that it can from the driver's UDP socket. A card is the only ticket that it
// needs: probes to the card's addresses punch cone NATs, and port hunts cross symmetric ones.
// A driver that has connections to pages can carry the datagrams for their made-up addresses. No
// punch or hunt is of use there.
class UdpCarrier : public Carrier {
 public:
  explicit UdpCarrier(const CarrierParts& parts);

  void describe(Details& ours) const override;
  Addresses connect(Link& link) override;
  bool send(const Address& to, ByteView datagram, Cargo cargo, uint8_t hops) override;
  bool receive(const Address& from, ByteView datagram) override;
  size_t largest_packet(const Address& to) const override;

  News review(const Needs& needs) override;
  void on_timer() override { hunt_.on_timer(); }
  Time deadline() const override { return hunt_.deadline(); }
  Reason trouble() const override;

  bool on_sighting(const Sighting& sighting) override { return addresses_.record(sighting); }
  void on_progress(Link& link, Progress progress) override;
  void on_refused(const Address& address) override;
  std::optional<uint8_t> probe_hops(const Link& link, const Address& to) const override;
  Time probe_due(const Link& link) const override;

 private:
  bool is_punch(const Link& link, const Address& to) const;

  Context& context_;
  const Identity& identity_;
  Directory& directory_;
  OwnAddresses addresses_;
  PortHunt hunt_;
};

}  // namespace lanternhall::link
