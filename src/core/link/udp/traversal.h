#pragma once

#include "core/link/address_scope.h"
#include "core/link/link.h"
#include "core/link/udp/puncher.h"

namespace lanternhall::link {

// How far PortHunt has come with one member.
struct Hunt {
  enum class Phase : uint8_t { kIdle, kAsked, kHunting, kMet };

  Phase phase = Phase::kIdle;
  bool refused = false;   // its router records strangers' packets, so openers must not get there
  uint8_t greetings = 0;  // along a route that a try has found
  uint8_t failures = 0;
  uint16_t opened = 0;
  uint16_t tried = 0;
  uint8_t walks = 0;           // each starts a port further on, so as to repeat no try
  uint32_t spent_version = 0;  // the version of its last card on which a hunt was based
  Address found;               // worth trying for as long as a NAT keeps it
  Time found_at = kLongAgo;
  Time greeted_at = kLongAgo;
  Time since = kLongAgo;  // in this phase, or when it was last direct
};

// How far UDP has come in crossing the NATs to one member.
struct Traversal final : CarrierState {
  Puncher puncher;
  Hunt hunt;
};

// Whether either end is a page. A browser then makes the connection, and crosses the NATs by
// itself.
inline bool is_or_meets_page(const Details& ours, const Address& other) {
  return gateway::is_page(ours.outside) || gateway::is_page(other);
}

// The public address of the link's NAT. A card does not have that until someone outside has seen
// its member.
inline const Address& outside_of(const Link& link) {
  const Address& on_card = link.card.details.outside;
  return is_private_v4(on_card) && is_public(link.hint) && is_ipv4(link.hint) ? link.hint : on_card;
}

inline Traversal& traversal_of(const Link& link) {
  if (!link.carrier_state) link.carrier_state = std::make_unique<Traversal>();
  return static_cast<Traversal&>(*link.carrier_state);
}
inline Puncher& puncher_of(const Link& link) { return traversal_of(link).puncher; }
inline Hunt& hunt_of(const Link& link) { return traversal_of(link).hunt; }

}  // namespace lanternhall::link
