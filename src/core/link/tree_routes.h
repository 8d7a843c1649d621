#pragma once

#include <map>

#include "core/base/rate_limit.h"
#include "core/link/directory.h"

namespace lanternhall::link {

// In a large call with pages, no member has a link to all the others. A relayed datagram then goes
// back the way that its receiver's own datagrams last came, or else up the tree. Everyone reports
// to the root, so the root knows a way to everyone.
class TreeRoutes {
 public:
  TreeRoutes(const Context& context, const Directory& directory)
      : context_(context), directory_(directory) {}

  // A datagram of that member has come by this neighbour.
  void learn(MemberId member, MemberId neighbour);
  // The neighbour that is next on the way to the member, or kNobody. It is never `from`.
  MemberId next_hop(MemberId to, MemberId from = kNobody) const;
  // Limits relayed control messages that are neither from nor for the root. A crowd that is opening
  // its links would otherwise fill the uplinks near the root, and cut everyone off from the host.
  bool has_room(size_t bytes, uint32_t uplink_kbps);

 private:
  struct LastHop {
    MemberId neighbour = kNobody;
    Time at;
  };

  const Context& context_;
  const Directory& directory_;
  std::map<MemberId, LastHop> came_by_;
  RateLimit crossings_;
};

}  // namespace lanternhall::link
