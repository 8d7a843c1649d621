#pragma once

#include <map>
#include <set>

#include "core/boundary/trace.h"

namespace lanternhall::story {

// Holds leaves to docs/cli.md: 3 s, or up to 21 s for a member whose seat is being handed on.
class LeaveWatch {
 public:
  void on_told(Time now, MemberId member);
  void on_trace(Time now, const Trace& step);
  // The run is over, or the story is. Fails the test if a leave has lasted too long.
  void on_ended(Time now, MemberId member);
  void finish(Time now);

 private:
  struct Leave {
    Time told;
    bool seated = false;
  };

  std::map<MemberId, Leave> leaves_;
  std::set<MemberId> seated_;  // in the last committed council, or one that was proposed since
  Time seats_moved_at_ = kLongAgo;
};

}  // namespace lanternhall::story
