#pragma once

#include "core/link/carrier.h"

namespace lanternhall::link {

// Works out this peer's outside address and kind of NAT from where others say that they see it.
class OwnAddresses {
 public:
  explicit OwnAddresses(const Context& context) : context_(context) {}

  // True if it shows that the peer has moved.
  bool record(const Sighting& sighting);
  // Fills in the addresses, the NAT and the region. The partners must be there already.
  void describe(Details& details) const;

 private:
  bool is_local(const Address& address) const;
  uint32_t region() const;

  const Context& context_;
  Nat nat_ = Nat::kUnknown;
  Address outside_;
  Sighting last_;
  Time last_at_ = kLongAgo;
  Time differed_at_ = kLongAgo;
};

}  // namespace lanternhall::link
