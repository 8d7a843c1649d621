#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace lanternhall::media {

// On a slower link than this, spare copies would take the room of the talker's picture.
inline constexpr uint32_t kThinKbps = 2200;

// The price of a redundant datagram of each kind, relative to one on an idle uplink.
struct Scarcity {
  float audio = 1;
  float video = 1;
  float vital = 1;       // for a keyframe or a resend, whose loss stops the picture longest
  bool thin = false;     // the uplink is under kThinKbps
  bool stalled = false;  // whatever is sent now waits in the modem, ahead of all that follows
};

// What a sender knows when it decides how much redundancy to add.
struct Odds {
  float loss = 0;
  int later_rounds = 0;    // resends that could still arrive in time, should this round fail
  uint32_t listeners = 0;  // others who wait for the receiver
  float scarcity = 1;      // the price of a datagram, relative to one on an idle uplink
  // For video, whose picture stands still while it waits: the frame's age at the farthest listener
  // if this round succeeds, and what each further round adds.
  Duration age{};
  Duration round{};
};

// How often to send an audio packet in this round, so that hardly any listener goes without it.
uint32_t audio_tries(const Odds& odds);

// How many video datagrams to send beyond the `needed` that must arrive. It minimises the expected
// bytes of this round and the later ones, with a price on each listener's wait that rises steeply
// as the rounds run out.
uint32_t spare_datagrams(uint32_t needed, const Odds& odds);

}  // namespace lanternhall::media
