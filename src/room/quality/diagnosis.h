#pragma once

#include "room/quality/path_window.h"

// Which link makes this member's call bad. One path cannot show at which of its ends the trouble
// is, so each is compared with the others.
namespace lanternhall::room {

struct Symptoms {
  std::string self;
  std::string parent;  // who passes the call on to this member. Empty at the root
  std::string root;    // to whom this member sends its own
  std::vector<std::string> members;
  PathWindow window;
  RecentPaths paths;  // its sums
  std::vector<StoppedTrack> stopped;
  std::string cut_off;  // the sentence that says why, if the member is disconnected
  double frozen_s = 0;  // of all pictures together, in the same time as `paths`
};

struct Verdict {
  // "none", "own" (this member's), "theirs" (that of `of`), "between" (either of those two),
  // "upstream" (beyond `of`, or at a sender) or "unknown".
  std::string_view link = "none";
  std::string of;
  std::string sentence;

  bool is_fine() const { return link == "none"; }
  friend bool operator==(const Verdict&, const Verdict&) = default;
};

Verdict diagnose(const Symptoms& symptoms);

}  // namespace lanternhall::room
