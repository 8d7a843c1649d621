#pragma once

#include "core/boundary/stats.h"
#include "core/media/gallery/lineup.h"
#include "core/membership/roster.h"

namespace lanternhall::media {

// The pictures that have stopped for want of room, each with the link that is short.
class Shortages {
 public:
  // Each plan notes all that it finds, and then calls sweep().
  void note(Time now, const SourceId& source, ShortLink link, MemberId of);
  void sweep(Time now);
  // Leaves out those that may be over in a moment.
  void report(Time now, const Roster& roster, MemberId self, PeerStats& stats) const;

 private:
  struct Entry {
    SourceId id;
    ShortLink link = ShortLink::kUplink;
    MemberId of = kNobody;
    Time since;
    bool noted = false;
  };

  std::vector<Entry> entries_;
  Time swept_ = kLongAgo;
  Duration total_{};
};

}  // namespace lanternhall::media
