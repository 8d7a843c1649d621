#pragma once

#include "core/base/place.h"
#include "core/base/random.h"
#include "core/boundary/config.h"
#include "core/boundary/driver.h"
#include "core/boundary/stats.h"
#include "core/self/departure.h"

namespace lanternhall {

// Whether a member can be heard from. One with no voice only listens, as a recorder does.
enum class Voice : uint8_t { kNone, kUnused, kUsed };

// What all parts of one peer share. `now` is set once for each input.
struct Context {
  PeerConfig config;
  Driver& driver;
  Time now;
  Random random;
  Counters counters;
  Voice voice = Voice::kNone;
  SendGate gate;
  OwnDeparture departure;
  bool capped = false;       // the application limits the rate of what it receives
  bool last_resort = false;  // see Profile::last_resort
  DataUse data_use = DataUse::kNormal;
  uint32_t datagrams_per_second = 0;  // how many would fill its processor, or 0 if unknown
  bool holds_log = false;             // it holds some of the call's log
  Place place;
  Time thawed_at = kLongAgo;

  bool saves_data() const { return data_use != DataUse::kNormal; }
  // What waited in a socket while this peer was frozen is at least as old as the freeze.
  bool thawing() const { return now < thawed_at; }
};

}  // namespace lanternhall
