#include "json/logged_meetings.h"

#include <algorithm>

namespace lanternhall {
namespace {

bool is_business(const Json& line) {
  return line.contains("kind") && line["kind"] != "join" && line["kind"] != "leave";
}

// A leave does not count, since it may be that of someone who fell silent in the meeting before.
bool shows_a_person(const Json& line) {
  return line.contains("kind") && line["kind"] != "leave" && !line.contains("service");
}

}  // namespace

bool LoggedMeeting::has_business() const { return std::ranges::any_of(lines, is_business); }

bool LoggedMeeting::was_held_by_people() const {
  return std::any_of(std::ranges::find_if(lines, shows_a_person), lines.end(), is_business);
}

bool LoggedMeeting::holds(uint64_t index) const {
  return std::ranges::any_of(
      lines, [&](const Json& line) { return line.value("index", uint64_t{0}) == index; });
}

uint64_t LoggedMeeting::last_index() const {
  return lines.back()[lines.back().contains("index") ? "index" : "last"].get<uint64_t>();
}

uint64_t LoggedMeeting::began_ms() const {
  const auto first =
      std::ranges::find_if(lines, [](const Json& line) { return line.contains("time_ms"); });
  return first == lines.end() ? 0 : (*first)["time_ms"].get<uint64_t>();
}

std::vector<LoggedMeeting> meetings_in(std::span<const Json> lines) {
  const auto is_in_doubt = [](const Json& line) { return line.contains("unconfirmed"); };
  const auto begins = [](const Json& line) { return line.contains("begins_meeting"); };
  const auto end = std::ranges::find_if(lines, is_in_doubt);
  std::vector<LoggedMeeting> meetings;
  for (auto first = lines.begin(); first != end;) {
    const auto next = std::find_if(first + 1, end, begins);
    meetings.push_back({{first, next}});
    first = next;
  }
  return meetings;
}

std::vector<LoggedMeeting> chosen(std::vector<LoggedMeeting> meetings, WhichMeetings which) {
  if (which.holding != 0) {
    std::erase_if(meetings, [&](const LoggedMeeting& one) { return !one.holds(which.holding); });
    return meetings;
  }
  // In a call that only bots have ever used, their meetings are the only ones.
  const auto counts = std::ranges::any_of(meetings, &LoggedMeeting::was_held_by_people)
                          ? &LoggedMeeting::was_held_by_people
                          : &LoggedMeeting::has_business;
  std::erase_if(meetings, [&](const LoggedMeeting& one) { return !(one.*counts)(); });
  if (meetings.empty()) return {};
  if (!which.earlier) return {meetings.back()};
  meetings.pop_back();
  return meetings;
}

}  // namespace lanternhall
