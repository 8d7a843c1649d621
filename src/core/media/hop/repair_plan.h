#pragma once

#include <cstdint>

namespace lanternhall::media {

// What a redundant datagram of each kind costs, against one on an idle uplink.
struct Scarcity {
  float audio = 1;
  float video = 1;
};

// What a sender knows when it decides how much redundancy to add.
struct Odds {
  float loss = 0;
  int later_rounds = 0;    // resends that could still arrive in time, should this round fail
  uint32_t listeners = 0;  // others who wait for the receiver
  float scarcity = 1;      // what a datagram costs, against one on an idle uplink
};

// How many datagrams to send beyond the `needed` that must arrive. It minimises the expected bytes
// of this round and the later ones, with a price on a late frame: none where there is time to
// resend, and more as the rounds run out or the audience grows.
uint32_t spare_datagrams(uint32_t needed, const Odds& odds);

}  // namespace lanternhall::media
