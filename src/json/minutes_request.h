#pragma once

#include <cstdint>

#include "core/base/result.h"

// What a moderator asks sign_minutes() for, and what it answers.
namespace lanternhall {

// By default, the latest meeting that people held.
struct WhichMeetings {
  uint64_t holding = 0;  // the one that has the event with this index
  bool earlier = false;  // all that people held before the latest
  // The index of an event that the moderator has been shown. Storage may not have it yet.
  uint64_t shown = 0;
};

struct SignedMinutes {
  uint64_t began_ms = 0;  // the meeting's Unix time
  Result<std::string> file;
};

}  // namespace lanternhall
