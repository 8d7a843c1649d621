#pragma once

#include <deque>

#include "demo/call/floor.h"

namespace lanternhall::demo {

// A packet that arrives later than this after its capture is of no use to a listener.
inline constexpr Duration kPlayoutLimit = 400ms;

struct MediaTally {
  uint64_t delivered = 0;
  uint64_t duplicates = 0;
  uint64_t altered = 0;
};

// What one application got of the floor's media.
class Reception {
 public:
  void add(const Floor& floor, ByteView datagram, Time now);

  // The longest wait between audio packets that were in time and newer than any before, among the
  // waits that overlap [from, now]. It is counted from `from` if there was no packet before that.
  Duration longest_gap(Time from, Time now) const;
  // Packets captured in [from, to] that have not arrived.
  size_t missing(const Floor& floor, Time from, Time to) const;
  Time first_heard() const { return heard_.empty() ? kNever : heard_.front(); }
  Time last_heard() const { return heard_.empty() ? kLongAgo : heard_.back(); }
  const MediaTally& tally() const { return tally_; }

 private:
  MediaTally tally_;
  std::vector<uint64_t> arrived_ = std::vector<uint64_t>(kRememberedPackets);  // by number
  uint64_t newest_audio_ = 0;
  std::deque<Time> heard_;
};

}  // namespace lanternhall::demo
