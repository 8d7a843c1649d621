#pragma once

#include "core/boundary/context.h"
#include "core/link/card.h"

namespace lanternhall::link {

// Works out this peer's outside address and kind of NAT from where others say that they see it.
class OwnAddresses {
 public:
  struct Sighting {
    Address witness;
    Address seen_at;
    Address seen_before;  // by the same witness
  };

  explicit OwnAddresses(const Context& context) : context_(context) {}

  // True if it shows that the peer has moved.
  bool record(const Sighting& sighting);
  bool is_local(const Address& address) const;
  // Fills in all but the version and the pass.
  Details describe(uint32_t uplink_kbps, uint16_t lag_ms, uint32_t downlink_kbps,
                   const Partners& partners) const;

 private:
  uint32_t region() const;

  const Context& context_;
  Nat nat_ = Nat::kUnknown;
  Address outside_;
  Sighting last_;
  Time last_at_ = kLongAgo;
  Time differed_at_ = kLongAgo;
};

}  // namespace lanternhall::link
