#pragma once

#include "core/link/transport.h"

namespace lanternhall {

// Every open feed carries a datagram about this often or more, media or not.
inline constexpr Duration kHeartbeatInterval = 25ms;
// The same for a brisk feed: one that sends its audio twice, because its path loses datagrams.
inline constexpr Duration kBriskInterval = 12ms;
// The same for a leaf that takes sound alone, whose datagrams each hold two or three packets.
inline constexpr Duration kSparseInterval = 50ms;
// The same in an idle call, where nobody is heard or seen, and so a slow repair loses nothing.
inline constexpr Duration kIdleInterval = 125ms;
// In an idle call, work that is due at each beat waits this much longer for the beat, so that both
// share one wake-up.
inline constexpr Duration kIdleGrace = 25ms;

// The tree's fence on everything that goes down an edge.
class FeedGate {
 public:
  virtual ~FeedGate() = default;
  // Starts a Channel::kFeed message with the edge's generation, term and label: about 10 bytes, at
  // most 48. False if nothing may be sent to this child now. Never calls back into Media.
  virtual bool stamp(MemberId child, bool brisk, Message& message) = 0;
  // The call is idle, and every child has had time to hear of that.
  virtual bool beats_slowly() const = 0;
};

}  // namespace lanternhall
