#pragma once

#include "core/link/address_scope.h"
#include "core/link/carrier.h"

namespace lanternhall::link {

// Works out this peer's outside address and kind of NAT from where others say that they see it.
class OwnAddresses {
 public:
  explicit OwnAddresses(const Context& context) : context_(context) {}

  // Returns true if the sighting shows that the peer's address has changed.
  bool record(const Sighting& sighting);
  // No NAT lies between this peer and those who have seen it, but all of them are in its own
  // private network.
  bool is_open_only_inside() const { return nat_ == Nat::kOpen && is_private_v4(outside_); }
  // The call has a member beyond that network, and so beyond a NAT that nobody has seen yet.
  void on_outsider();
  // Fills in the addresses, the NAT and the region. The partners must be there already.
  void describe(Details& details) const;

 private:
  bool is_local(const Address& address) const;
  uint32_t region() const;

  const Context& context_;
  Nat nat_ = Nat::kUnknown;
  Address outside_;
  bool has_outsiders_ = false;
  Sighting last_;
  Time last_at_ = kLongAgo;
  Time differed_at_ = kLongAgo;
};

}  // namespace lanternhall::link
