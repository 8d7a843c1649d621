#pragma once

#include <span>
#include <vector>

#include "json/json_events.h"
#include "json/minutes_request.h"

namespace lanternhall {

// One meeting's part of a member's logged lines.
struct LoggedMeeting {
  std::span<const Json> lines;

  // More happened in it than coming and going.
  bool has_business() const;
  // Some of that happened once a person had come. The owner's orders between two meetings, and
  // whatever bots do by themselves, fail this test.
  bool was_held_by_people() const;
  bool holds(uint64_t index) const;
  uint64_t last_index() const;
  // The Unix time of its first event, or 0.
  uint64_t began_ms() const;
};

// Oldest first. They end where the log is no longer known to be stored.
std::vector<LoggedMeeting> meetings_in(std::span<const Json> lines);

std::vector<LoggedMeeting> chosen(std::vector<LoggedMeeting> meetings, WhichMeetings which);

}  // namespace lanternhall
