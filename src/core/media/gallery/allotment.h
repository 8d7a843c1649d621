#pragma once

#include <span>
#include <vector>

#include "core/media/gallery/lineup.h"
#include "core/media/uplink/room.h"

namespace lanternhall::media {

// How much video a link may carry, in kbit/s on the wire. What is already being carried only has to
// fit the link's present rate, while anything more must fit its worst recent rate. That keeps sizes
// from flapping.
struct Allowance {
  uint32_t essential = UINT32_MAX;  // for screens and talkers at their lowest
  uint32_t keep = UINT32_MAX;
  uint32_t grow = UINT32_MAX;
  uint32_t overdraft = 0;      // beyond `essential`, for what is being carried
  bool settling = false;       // more children may be on their way, so no size is to grow
  bool few_datagrams = false;  // the sender has more link than processor, so tiles stay slow

  // The allowance under a listener's own cap. A cap of 0 means none.
  static Allowance capped(uint32_t max_kbps, uint32_t audio_kbps);
  // What is left beside the resends and parity that this share of loss calls for.
  Allowance less_repair(double loss) const;
  Allowance within(const Allowance& other) const {
    return {std::min(essential, other.essential), std::min(keep, other.keep),
            std::min(grow, other.grow)};
  }
};

// Turns one link's changing rate into an Allowance.
class Headroom {
 public:
  Allowance update(Time now, uint32_t link_kbps, uint32_t audio_kbps,
                   LinkUse use = LinkUse::kOneFeed);

 private:
  std::array<uint32_t, 2> lowest_{UINT32_MAX, UINT32_MAX};  // in this span of time and the last
  Time span_ends_ = kLongAgo;
};

// What one edge asks for and gets of one source.
struct Share {
  Want want;
  Level before = 0;  // its cap the last time
  Level cap = 0;
  bool on_stage = false;  // a screen or a talker, whose lowest level may fill a link
  bool narrow = false;    // the edge's own allowance refused something of it
  Time cut = kLongAgo;    // when it last got less than before

  bool refused() const { return want.lanes != 0 && cap == 0; }
  bool satisfied(const Source& source) const {
    return fit(want.lanes, cap, source.offered) == fit(want.lanes, kBest, source.offered);
  }
};

// An edge's claim on an uplink.
struct Claim {
  MemberId to = kNobody;  // the receiver, which needs no payload of its own sources
  bool serves_others = false;
  Allowance own;              // the allowance of its own path, apart from the uplink
  std::vector<Share> shares;  // one for each source of the lineup, in its order
  uint32_t kbps = 0;
  uint32_t wanted_kbps = 0;
  bool narrow = false;  // its own allowance refused something
};

// Sets every cap so that each claim fits its own allowance, and all fit the shared one. Screens and
// talkers get their lowest level first, then other tiles get theirs, and then pictures are
// improved. Earlier claims and earlier sources go first. Returns what the first of those steps
// would need in total.
uint32_t allot(Time now, std::span<const Source> sources, std::span<Claim* const> claims,
               Allowance shared);

}  // namespace lanternhall::media
