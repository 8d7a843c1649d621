#pragma once

#include <deque>

#include "room/wall_clock.h"
#include "room/wording.h"

namespace lanternhall::room {

// Who came, and what was written and ordered, as far as this member has been told.
class Minutes {
 public:
  // Beyond either, the oldest go, and the files say so.
  static constexpr size_t kMostBytes = 4 << 20;
  static constexpr size_t kMostStays = 10'000;

  void on_event(const CallEvent& event);
  // For someone whose join may be from before the events that this member got.
  void note_present(const std::string& name);

  std::string text(const WallClock& clock) const;
  std::string csv(const WallClock& clock) const;

 private:
  // Times are the host's, and 0 where they are not known.
  struct Stay {
    std::string name;
    uint64_t from_ms = 0;
    std::optional<uint64_t> until_ms;

    bool is_over() const { return until_ms.has_value(); }
  };
  struct Line {
    uint64_t time_ms = 0;
    std::string name;
    Narration what;

    size_t bytes() const { return sizeof(Line) + name.size() + what.object.size(); }
  };

  bool was_there(const CallEvent& leave) const;
  Stay& stay_of(const std::string& name);

  std::deque<Stay> stays_;
  std::deque<Line> lines_;
  size_t bytes_ = 0;
  uint64_t began_ms_ = 0;
  bool begun_ = false;
  bool lacks_start_ = false;
};

}  // namespace lanternhall::room
