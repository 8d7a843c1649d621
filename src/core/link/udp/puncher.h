#pragma once

#include <optional>

#include "core/link/carrier.h"

namespace lanternhall::link {

// Decides how far hole punches toward one member's NAT may travel.
//
// A router that accepts strangers' packets, as plain Linux does, records a punch that arrives
// before its own side has sent anything. That blocks the port for 30 s, and every retry keeps it
// blocked. So the side that starts sends its first punches with a low hop limit, which only opens
// its own NAT. The other side punches all the way once it has been told to.
//
// If a router refuses a punch all the same, the two sides take turns. One keeps its own mapping
// open and sends no further, until the other's router has forgotten.
class Puncher {
 public:
  // The other end has been told of this peer, so its NAT is open.
  void on_introduced();
  // A round of punches went out.
  void on_tried();
  // A datagram came straight from the other end.
  void on_met();
  // Its router answered "port unreachable".
  void on_refused(Time now);

  // The hop limit of a punch now. Nothing if none may be sent.
  std::optional<uint8_t> hops(Time now) const;
  // When this peer's next turn to call begins, if it is waiting for one.
  Time next_turn(Time now) const;
  bool taking_turns() const { return first_turn_ != kNever; }

 private:
  Time first_turn_ = kNever;
  uint8_t tries_ = 0;
  uint8_t keeping_hops_ = 1;
  bool calls_ = false;
  bool invited_ = false;
};

}  // namespace lanternhall::link
